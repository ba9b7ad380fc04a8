//! Nodes that are started by hand.

use std::fs;

use clonesafe_postgres::TemporaryServer;
use clonesafe_transport::ReservedPort;

use crate::harness::{
    Client, Cluster, Signal, build_payment, create_command, find_repository_path, run_command,
    send_signal, wait_for_value, wait_until,
};

/// Follows the procedure for separate machines in docs/operating/deployment.md, with dependents first.
#[tokio::test]
async fn roles_start_alone_against_an_existing_database() {
    let database = TemporaryServer::start().await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    fs::write(
        directory.path().join("database-url"),
        format!("{}\r\n", database.get_url()),
    )
    .unwrap();
    let ports = [(); 5].map(|()| ReservedPort::pick().unwrap());
    let [http, store, join, lease, ledger] = ports.each_ref().map(ReservedPort::get_address);
    let create_local_command = |arguments: &str| {
        let mut command = create_command();
        command
            .current_dir(&directory)
            .args(arguments.split_whitespace());
        command
    };
    let start_node = |arguments: String| {
        let mut command = tokio::process::Command::from(create_local_command(&arguments));
        command.kill_on_drop(true).spawn().unwrap()
    };
    let init_cluster = create_local_command("init-cluster --secrets-dir secrets");
    run_command(init_cluster).await.assert_success();
    let service_options = "--secrets-dir secrets --database-url-file database-url";
    let mut nodes = vec![start_node(format!(
        "gateway {service_options} --listen {http} --store-listen {store} --join-listen {join} \
         --store-dir store --drain-delay 0s"
    ))];
    let cluster_options = format!("--gateway-url http://{http} --api-token-file secrets/api-token");
    let token = wait_for_value("the gateway creates a token", async || {
        let command = create_local_command(&format!("join-tokens create {cluster_options}"));
        Some(run_command(command).await.stdout).filter(|token| !token.is_empty())
    })
    .await;
    let token_file = format!("\u{feff}{}\r\n", token.trim());
    fs::write(directory.path().join("token"), token_file).unwrap();
    let host_config = format!(
        "join = ['{join}']\njoin_token_file = 'token'\nname = 'a'\nlisten = '127.0.0.1:0'\n\
         state_dir = 'state'"
    );
    fs::write(directory.path().join("host.toml"), host_config).unwrap();
    nodes.push(start_node("host --config host.toml".to_owned()));
    nodes.push(start_node(format!(
        "ledger {service_options} --listen {ledger}"
    )));
    nodes.push(start_node(format!(
        "lease {service_options} --listen {lease}"
    )));

    let client = Client::new(&format!("http://{http}"), "");
    wait_until("the host is registered", async || {
        let request = client.build_request(reqwest::Method::GET, "/healthz");
        let response = crate::harness::Response::send_request(request).await;
        response.is_ok_and(|response| response.parse_json()["live_host_count"] == 1)
    })
    .await;
    let mut deploy = create_local_command(&format!("deploy --env MODEL_MIB=8 {cluster_options}"));
    deploy.arg(find_repository_path("examples/tokenize"));
    run_command(deploy).await.assert_success();
    let invoke = format!(
        "invoke tokenize --payload {} {cluster_options}",
        build_payment()
    );
    let output = run_command(create_local_command(&invoke))
        .await
        .assert_success();
    assert!(output.stdout.contains("payment_id"), "{output:?}");

    for mut node in nodes {
        send_signal(node.id().unwrap(), Signal::TERM);
        assert!(node.wait().await.unwrap().success());
    }
}

#[tokio::test]
async fn host_started_by_hand_joins_a_local_cluster() {
    let cluster = Cluster::start_default().await;
    cluster.deploy_example(&[]).await;
    let extra_host = cluster.start_extra_node("host", "host-extra", |_| {}).await;
    cluster.signal_node("host-0", Signal::STOP);
    let client = cluster.get_client();
    let response = client
        .invoke_until_acknowledged("tokenize", "first", build_payment())
        .await;
    let workers = extra_host.list_workers();
    assert!(
        workers
            .iter()
            .any(|worker| worker.generation == response.get_generation())
    );
}
