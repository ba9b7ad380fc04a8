//! A lookup miss needs no commit, and a deposed primary's miss still starts no handler.

use clonesafe_protocol::rpc::ledger_client::LedgerClient;
use clonesafe_protocol::rpc::{LookupRequest, LookupResult};
use clonesafe_transport::Role;
use serde_json::json;
use tokio_postgres::{Client, NoTls};

use super::function::{build_request_key, count_executions, deploy_function};
use super::{Verdict, assert_violation, require};
use crate::harness::{Cluster, Pause, wait_for_value, wait_until};

const FUNCTION_NAME: &str = "promises";

async fn start_cluster() -> Cluster {
    let builder = Cluster::create_builder().add_arguments(&["--ha"]);
    let cluster = builder.set_host_count(1).start_cluster().await;
    deploy_function(&cluster, FUNCTION_NAME, &["hedge = false"]).await;
    cluster
}

async fn query_integer(session: &Client, query: &str) -> u32 {
    let row = session.query_one(query, &[]).await.unwrap();
    row.get::<_, i32>(0).cast_unsigned()
}

fn list_member_addresses(url: &str) -> Vec<&str> {
    url.split(['@', '/']).nth(3).unwrap().split(',').collect()
}

/// Returns the indexes of the primary and the standbys.
async fn find_member_indexes(cluster: &Cluster, primary: &Client) -> [usize; 3] {
    let port = query_integer(primary, "SELECT inet_server_port()").await;
    let url = cluster.read_cluster_file().database_url;
    let mut addresses = list_member_addresses(&url).into_iter();
    let index = addresses.position(|address| address.ends_with(&format!(":{port}")));
    [0, 1, 2].map(|offset| (index.unwrap() + offset) % 3)
}

async fn pause_wal_sender(primary: &Client, standby_index: usize) -> Pause {
    let query = format!(
        "SELECT pid FROM pg_stat_replication WHERE application_name = 'member_{standby_index}'"
    );
    Pause::stop_process(query_integer(primary, &query).await)
}

/// The only running ledger node reaches the deposed primary and a standby of its successor.
async fn retry_on_deposed_primary(fault_name: &str) -> Verdict {
    let cluster = start_cluster().await;
    let primary = cluster.connect_database().await;
    let [primary_index, first_index, second_index] = find_member_indexes(&cluster, &primary).await;
    // As in a partition, no node that uses the successor can mark the deposed primary as outdated.
    let rule = "CREATE RULE ignore_updates AS ON UPDATE TO clonesafe.history DO INSTEAD NOTHING";
    primary.batch_execute(rule).await.unwrap();
    let url = cluster.read_cluster_file().database_url;
    let addresses = list_member_addresses(&url);
    let mut ledgers = Vec::new();
    for index in [first_index, second_index] {
        let hosts = [addresses[primary_index], addresses[index]].join(",");
        let name = format!("ledger-{index}");
        let ledger = cluster.start_extra_node("ledger", &name, |command| {
            command.env(
                "CLONESAFE_DATABASE_URL",
                url.replace(&addresses.join(","), &hosts),
            );
            command.env("CLONESAFE_FAULTS", fault_name);
        });
        ledgers.push(ledger.await);
        let is_ready = async || {
            cluster
                .read_log(&format!("extra-{name}"))
                .contains("service is ready")
        };
        wait_until("the ledger node is ready", is_ready).await;
    }
    let client = cluster.get_client();
    let invoke = async |id| {
        client
            .invoke_until_acknowledged(FUNCTION_NAME, id, json!(""))
            .await
    };
    let _ledger_pauses =
        ["ledger-0", "ledger-1"].map(|name| Pause::stop_process(cluster.get_node(name).pid));
    for (ledger, request_id) in ledgers.iter().zip(["first", "second"]) {
        let _pause = Pause::stop_process(ledger.get_pid());
        invoke(request_id).await;
    }

    let status = std::fs::read_to_string(format!(
        "/proc/{}/status",
        cluster.get_node(&format!("database-{primary_index}")).pid
    ));
    let agent_pid = status
        .unwrap()
        .lines()
        .find_map(|line| line.strip_prefix("PPid:\t")?.parse().ok());
    let _primary_pauses = [
        Pause::stop_process(agent_pid.unwrap()),
        pause_wal_sender(&primary, first_index).await,
        pause_wal_sender(&primary, second_index).await,
    ];
    let standby_hosts = [addresses[first_index], addresses[second_index]].join(",");
    let standby_url = url.replace(&addresses.join(","), &standby_hosts);
    let connect = async || tokio_postgres::connect(&standby_url, NoTls).await.ok();
    let (successor, connection) = wait_for_value("a successor", connect).await;
    tokio::spawn(connection);
    let successor_index = find_member_indexes(&cluster, &successor).await[0];
    invoke("payment").await;
    invoke("flush").await;
    wait_until("the log is complete", async || {
        count_executions(&cluster, "flush") > 0
    })
    .await;
    let execution_count = count_executions(&cluster, "payment");

    let _pause =
        Pause::stop_process(ledgers[usize::from(successor_index == second_index)].get_pid());
    for _ in 0..2 {
        let response = client
            .invoke_function(FUNCTION_NAME, "payment", json!(""))
            .await;
        require!(
            count_executions(&cluster, "payment") == execution_count,
            "the retry ran its handler"
        );
        require!(
            matches!(response.status, 503 | 504),
            "the retry got {response:?}"
        );
    }
    let query = "SELECT count(*)::integer FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ 'lookup'";
    require!(
        query_integer(&primary, query).await > 0,
        "no lookup has reached the deposed primary"
    );
    Ok(())
}

#[tokio::test]
async fn retry_on_the_deposed_primary_of_an_ha_cluster_runs_no_handler() {
    retry_on_deposed_primary("").await.unwrap();
}

#[tokio::test]
async fn retry_in_an_ha_cluster_runs_its_handler_if_any_standby_confirms_a_miss() {
    assert_violation(
        retry_on_deposed_primary("trust_any_upstream").await,
        "the retry ran its handler",
    );
}

/// The lock blocks every commit marker, and so every barrier.
#[tokio::test]
async fn miss_in_an_ha_cluster_needs_no_commit_and_only_one_standby() {
    let builder = Cluster::create_builder().add_arguments(&["--ha"]);
    let cluster = builder.set_host_count(0).start_cluster().await;
    let node = cluster.start_extra_node("ledger", "ledger", |_| {}).await;
    let address = node.get_address();
    let ledger = LedgerClient::new(
        cluster
            .connect_node((Role::Gateway, "test"), Role::Ledger, &address)
            .await,
    );
    let is_absent = async || {
        let request = LookupRequest {
            keys: vec![build_request_key(FUNCTION_NAME, "absent")],
            ..Default::default()
        };
        let response = ledger.clone().lookup(request).await;
        response.is_ok_and(|response| response.into_inner().results == [LookupResult::default()])
    };
    wait_until("the ledger node answers", &is_absent).await;
    let primary = cluster.connect_database().await;
    primary
        .batch_execute("BEGIN; LOCK clonesafe.commit_markers IN EXCLUSIVE MODE")
        .await
        .unwrap();
    for index in &find_member_indexes(&cluster, &primary).await[1..] {
        let _pause = Pause::stop_process_tree(cluster.get_node(&format!("database-{index}")).pid);
        for _ in 0..20 {
            wait_until("a miss returns without a commit", &is_absent).await;
        }
    }
}
