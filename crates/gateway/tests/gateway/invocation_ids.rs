//! Whose invocation IDs serve as request IDs.

use clonesafe_protocol::access::NewCredential;
use serde_json::json;

use crate::cluster::{Cluster, INVOKE_PATH, TestResult, assert_error};
use crate::request_ids::{assert_replayed, create_client_request};

const JAVA_AGENT: &str = "aws-sdk-java/2.25.0 Linux/6.1 OpenJDK_64-Bit_Server_VM/21";

#[tokio::test]
async fn client_whose_invocation_ids_can_repeat_commits_nothing_without_a_key() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    for user_agent in [
        JAVA_AGENT,
        "aws-sdk-js/3.1205.0 ua/2.1 lang/js md/nodejs#20.20.2",
        "aws-sdk-rust/1.3.0 os/linux lang/rust/1.95.0 app/botocore/1",
        "aws-sdk-php/3.300.0",
        "",
    ] {
        for attempt_number in [1, 2] {
            let request = create_client_request(&cluster, user_agent, "a", attempt_number);
            assert_error(request.send().await?, 400, "DurableExecutionName").await;
        }
    }
    let create_request = || create_client_request(&cluster, JAVA_AGENT, "a", 1);
    let dry_run = create_request().header("x-amz-invocation-type", "DryRun");
    assert_eq!(dry_run.send().await?.status(), 204);
    let with_key = create_request().header("x-amz-durable-execution-name", "a");
    assert_replayed(&with_key.send().await?, "false");

    // The commit may be that of this call's first attempt, through a gateway of release 0.2.0.
    let retry = create_client_request(&cluster, JAVA_AGENT, "a", 2);
    assert_error(retry.send().await?, 503, "by this call or by another").await;
    Ok(())
}

#[tokio::test]
async fn retries_of_known_clients_and_trusted_credentials_are_replayed() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let gateway = &cluster.gateway;
    let attempts = [(1, "false"), (2, "true")];
    for (id, user_agent) in [
        (
            "python",
            "Boto3/1.45.16 md/Botocore#1.45.16 ua/2.1 Botocore/1.45.16",
        ),
        ("cli", "aws-cli/2.31.0 md/awscrt#0.27.6 ua/2.1"),
        ("go", "aws-sdk-go-v2/1.39.0 ua/2.1 os/linux"),
        (
            "dotnet",
            "aws-sdk-dotnet-coreclr/3.7.108.0 aws-sdk-dotnet-core/3.7.108.2",
        ),
        ("ruby", "aws-sdk-ruby3/3.233.0 ua/2.1"),
    ] {
        for (attempt_number, expected_value) in attempts {
            let request = create_client_request(&cluster, user_agent, id, attempt_number);
            assert_replayed(&request.send().await?, expected_value);
        }
    }
    let document = json!({
        "name": "java", "scopes": ["invoke"], "lifetime_seconds": 600, "trusts_invocation_ids": true,
    });
    let creation = gateway
        .create_post_request("/v1/credentials")
        .json(&document);
    let credential: NewCredential = creation.send().await?.error_for_status()?.json().await?;
    for (attempt_number, expected_value) in attempts {
        let request = gateway
            .client
            .post(format!("http://{}{INVOKE_PATH}", gateway.address));
        let request = (request.bearer_auth(&credential.token))
            .header("user-agent", JAVA_AGENT)
            .header("amz-sdk-invocation-id", "java")
            .header("amz-sdk-request", format!("attempt={attempt_number}"));
        assert_replayed(&request.send().await?, expected_value);
    }
    Ok(())
}
