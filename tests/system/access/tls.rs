//! The HTTP API over TLS, with a private certificate authority.

use std::fs;
use std::path::Path;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use serde_json::json;

use super::FUNCTION_DIRECTORY;
use super::aws_clients::AwsClients;
use crate::harness::{Cluster, create_command, find_repository_path, run_command, wait_until};

/// Writes `NAME-ca.pem`, `NAME-chain.pem` and `NAME-key.pem`.
fn write_certificates(directory: &Path, name: &str) {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign];
    parameters.distinguished_name.push(DnType::CommonName, name);
    let authority = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let mut parameters = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    parameters.use_authority_key_identifier_extension = true;
    let certificate = parameters.signed_by(&key, &authority).unwrap();
    let chain = format!("\u{feff}{}", certificate.pem().replace('\n', "\r\n"));
    for (kind, text) in [
        ("ca", authority.pem()),
        ("chain", chain),
        ("key", key.serialize_pem()),
    ] {
        fs::write(directory.join(format!("{name}-{kind}.pem")), text).unwrap();
    }
}

#[tokio::test]
async fn clients_work_over_tls_and_the_certificate_is_reloaded() {
    let cluster = Cluster::start_default().await;
    let directory = cluster.create_directory("tls");
    write_certificates(&directory, "old");
    write_certificates(&directory, "new");
    let gateway = cluster.start_extra_node("gateway", "tls", |command| {
        command
            .arg("--tls-certificate-file")
            .arg(directory.join("old-chain.pem"));
        command
            .arg("--tls-key-file")
            .arg(directory.join("old-key.pem"));
    });
    let gateway = gateway.await;
    let (url, api_token) = (
        format!("https://{}", gateway.get_address()),
        &cluster.get_client().api_token,
    );
    let run_client = async |authority_name: &str, arguments: &[&str]| {
        let mut command = cluster.create_client_command(arguments);
        command
            .args(["--gateway-url", &url, "--ca-file"])
            .arg(directory.join(format!("{authority_name}-ca.pem")));
        command.env("CLONESAFE_API_TOKEN", api_token);
        run_command(command).await
    };
    wait_until("the gateway is ready", async || {
        run_client("old", &["functions"]).await.exit_code == Some(0)
    })
    .await;
    let function_directory = find_repository_path(FUNCTION_DIRECTORY);
    run_client("old", &["deploy", function_directory.to_str().unwrap()])
        .await
        .assert_success();
    let bench = ["bench", "logging", "--sequential=5", "--payload={}"];
    run_client("old", &bench).await.assert_success();
    run_client("new", &bench)
        .await
        .assert_failure("certificate");
    run_client("new", &["functions"])
        .await
        .assert_failure("--ca-file");
    let clients = AwsClients {
        endpoint_url: url.clone(),
        key_pair: ["api-token".to_owned(), api_token.clone()],
    };
    let calls = json!([{"client": {"verify": directory.join("old-ca.pem")}, "FunctionName": "logging", "Payload": "{}"}]);
    assert_eq!(clients.call_boto3(calls).await[0]["StatusCode"], 200);

    fs::rename(
        directory.join("new-chain.pem"),
        directory.join("old-chain.pem"),
    )
    .unwrap();
    wait_until("the gateway reads the mismatched pair", async || {
        cluster
            .read_log("extra-tls")
            .contains("keeping the previous TLS certificate")
    })
    .await;
    run_client("old", &["functions"]).await.assert_success();
    fs::rename(directory.join("new-key.pem"), directory.join("old-key.pem")).unwrap();
    wait_until("the gateway serves the new certificate", async || {
        run_client("new", &["functions"]).await.exit_code == Some(0)
    })
    .await;
}

#[tokio::test]
async fn valid_certificate_is_replaced_only_by_a_valid_one() {
    let cluster = Cluster::start_default().await;
    let (directory, key) = (
        cluster.create_directory("tls"),
        KeyPair::generate().unwrap(),
    );
    fs::write(directory.join("key.pem"), key.serialize_pem()).unwrap();
    let install_certificate = |name: &str, [first_year, last_year]: [i32; 2]| {
        let mut parameters = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        parameters.not_before = rcgen::date_time_ymd(first_year, 1, 1);
        parameters.not_after = rcgen::date_time_ymd(last_year, 1, 1);
        fs::write(
            directory.join(name),
            parameters.self_signed(&key).unwrap().pem(),
        )
        .unwrap();
        fs::hard_link(directory.join(name), directory.join("link")).unwrap();
        fs::rename(directory.join("link"), directory.join("chain.pem")).unwrap();
    };
    install_certificate("initial", [2000, 3000]);
    let gateway = cluster.start_extra_node("gateway", "tls", |command| {
        command
            .arg("--tls-certificate-file")
            .arg(directory.join("chain.pem"));
        command.arg("--tls-key-file").arg(directory.join("key.pem"));
    });
    let gateway = gateway.await;
    let url = format!("https://{}", gateway.get_address());
    let is_served = async |name: &str| {
        let mut command = cluster.create_client_command(&["functions", "--gateway-url", &url]);
        command.arg("--ca-file").arg(directory.join(name));
        command.env("CLONESAFE_API_TOKEN", &cluster.get_client().api_token);
        run_command(command).await.exit_code == Some(0)
    };
    wait_until("the gateway is ready", async || is_served("initial").await).await;
    let count_messages = |text| cluster.read_log("extra-tls").matches(text).count();
    for (index, (name, years)) in [("expired", [2000, 2001]), ("future", [2999, 3000])]
        .into_iter()
        .enumerate()
    {
        install_certificate(name, years);
        wait_until("the gateway reads the certificate", async || {
            count_messages("is not valid yet") + count_messages("loaded a new TLS") > 2 * index
        })
        .await;
        assert_eq!(
            count_messages("loaded a new TLS"),
            index,
            "{name} was loaded"
        );
        let renewed_name = format!("renewed-{index}");
        install_certificate(&renewed_name, [2001, 3000]);
        wait_until("the gateway serves the renewed certificate", async || {
            count_messages("loaded a new TLS") > index && is_served(&renewed_name).await
        })
        .await;
    }
}

#[tokio::test]
async fn plain_http_needs_a_loopback_address_or_a_proxy() {
    let directory = tempfile::tempdir().unwrap();
    let run_gateway = async |options: &[&str]| {
        let mut command = create_command();
        command.current_dir(&directory).args([
            "gateway",
            "--secrets-dir=absent",
            "--store-dir=store",
        ]);
        command
            .args([
                "--store-listen=127.0.0.1:0",
                "--join-listen=127.0.0.1:0",
                "--listen=0.0.0.0:0",
            ])
            .args(options);
        run_command(command).await
    };
    run_gateway(&[]).await.assert_failure("--behind-tls-proxy");
    let output = run_gateway(&["--behind-tls-proxy"]).await;
    assert!(
        output.exit_code == Some(1) && !output.stderr.contains("TLS"),
        "{output:?}"
    );
    fs::write(directory.path().join("empty.pem"), "").unwrap();
    let options = [
        "--tls-certificate-file=empty.pem",
        "--tls-key-file=empty.pem",
    ];
    run_gateway(&options)
        .await
        .assert_failure("certificate chain in PEM format");
}

#[tokio::test]
async fn status_names_a_credential_and_a_certificate_before_they_expire() {
    let cluster = Cluster::create_builder()
        .set_host_count(0)
        .start_cluster()
        .await;
    for arguments in ["ending --lifetime 6d", "lasting --lifetime 8d"] {
        super::create_credential(
            &cluster,
            &format!("{arguments} --scope invoke --all-functions"),
        )
        .await;
    }
    let mut parameters = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    parameters.not_after =
        (std::time::SystemTime::now() + std::time::Duration::from_hours(24)).into();
    let key = KeyPair::generate().unwrap();
    let [chain_path, key_path] = ["chain.pem", "key.pem"].map(|name| cluster.get_path().join(name));
    // The client reads the same file as its authority, with the byte order mark.
    fs::write(
        &chain_path,
        format!("\u{feff}{}", parameters.self_signed(&key).unwrap().pem()),
    )
    .unwrap();
    fs::write(&key_path, key.serialize_pem()).unwrap();
    let gateway = cluster.start_extra_node("gateway", "tls", |command| {
        command
            .arg("--tls-certificate-file")
            .arg(&chain_path)
            .arg("--tls-key-file")
            .arg(&key_path);
    });
    let gateway = gateway.await;
    wait_until("the status names both", async || {
        let mut command = cluster.create_client_command(&["status", "--gateway-url"]);
        command
            .arg(format!("https://{}", gateway.get_address()))
            .arg("--ca-file")
            .arg(&chain_path);
        command.env("CLONESAFE_API_TOKEN", &cluster.get_client().api_token);
        let output = run_command(command).await.stdout;
        assert!(
            !output.contains("lasting"),
            "the warning is early: {output}"
        );
        output.contains("within 7 days: ending")
            && output.contains("TLS certificate is valid only until")
    })
    .await;
}
