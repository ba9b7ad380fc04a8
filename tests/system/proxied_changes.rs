//! Commands that change the cluster, behind a proxy that answers changes itself.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::SeqCst;

use axum::Router;
use axum::body::Bytes;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use clonesafe_protocol::access::NewCredential;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use crate::client_commands::{create_mock_command, start_mock_gateway};
use crate::harness::{Binary, Cluster, run_command};

/// Forwards reads. It answers other requests with an empty response while `status` is not 0.
async fn start_proxy(cluster: &Cluster, status: Arc<AtomicU16>) -> (String, AbortOnDropHandle<()>) {
    let gateway_url = cluster.read_cluster_file().gateway_urls.remove(0);
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let respond = async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
        if let Ok(status) = StatusCode::from_u16(status.load(SeqCst))
            && method != Method::GET
        {
            return (status, Bytes::new());
        }
        let request = client.request(method, format!("{gateway_url}{uri}"));
        let response = request.headers(headers).body(body).send().await.unwrap();
        (response.status(), response.bytes().await.unwrap())
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let server = axum::serve(listener, Router::new().fallback(respond));
    let task = tokio::spawn(async { server.await.unwrap() });
    (url, AbortOnDropHandle::new(task))
}

async fn check_commands(binary: Binary) {
    let builder = Cluster::create_builder().set_binary(binary);
    let mut cluster = builder.set_host_count(2).start_cluster().await;
    cluster.allow_error("revoked");
    let path = cluster.get_data_directory().join("secrets/root-key");
    let old_key = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("{}\n{old_key}", "5a".repeat(32))).unwrap();
    cluster.restart_nodes().await;
    let status = Arc::<AtomicU16>::default();
    let (url, _proxy) = start_proxy(&cluster, Arc::clone(&status)).await;
    let create_credential =
        |name| format!("credentials create {name} --scope admin --all-functions");
    let _: NewCredential = cluster.run_json_command(&create_credential("leaked")).await;
    let own: NewCredential = cluster.run_json_command(&create_credential("own")).await;
    let run_client = |text: &str| {
        let mut command = create_mock_command(&url, &Vec::from_iter(text.split(' ')));
        command.env("CLONESAFE_API_TOKEN", &own.token);
        run_command(command)
    };
    let token_id = cluster.create_join_token().await.token_id;
    let statuses = [200, 202, 204].into_iter().cycle();
    let commands = [
        "keys rotate root",
        "credentials revoke leaked",
        &format!("join-tokens revoke {token_id}"),
        "hosts drain host-1",
        "hosts undrain host-1",
        "hosts revoke host-1",
        "hosts remove host-1",
        "credentials revoke own",
    ];
    for (command, proxy_status) in commands.into_iter().zip(statuses) {
        status.store(proxy_status, SeqCst);
        (run_client(command).await).assert_failure("the cluster does not show the change");
        status.store(0, SeqCst);
        run_client(command).await.assert_success();
    }
}

#[tokio::test]
async fn empty_success_of_a_proxy_does_not_pass_for_a_change() {
    check_commands(Binary::Current).await;
}

#[tokio::test]
async fn changes_are_confirmed_with_a_gateway_of_the_last_release() {
    check_commands(Binary::Released).await;
}

#[tokio::test]
async fn no_changing_command_succeeds_on_an_empty_response() {
    let (url, _server) = start_mock_gateway(|_| Default::default()).await;
    for text in [
        "canary app 1 5",
        "promote app",
        "rollback app",
        "revoke app 1",
        "pause app",
        "unpause app",
        "delete app",
        "secrets delete app KEY",
        "retention --set 14d",
        "keys rotate image",
        "keys rotate root",
        "credentials create new --scope admin --all-functions",
        "credentials revoke leaked",
        "join-tokens create",
        "join-tokens revoke 0123456789ab",
        "hosts remove host-0",
        "messages cancel app order",
        "messages resume app",
        "messages redrive app --all",
        "feed enable app",
        "logs app",
    ] {
        let command = create_mock_command(&url, &Vec::from_iter(text.split(' ')));
        let output = run_command(command).await;
        assert_eq!(
            output.exit_code,
            Some(1),
            "`{text}` did not fail: {output:?}"
        );
    }
}
