//! A member's machine is replaced by one with another address.

use std::fs;
use std::time::Duration;

use clonesafe_postgres::{
    ReplicationConfig, Role, fetch_statuses, find_postgres_directory, replace_member,
};
use clonesafe_transport::ReservedPort;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::process::Command;

use crate::cluster::{Cluster, OLD_MACHINE, POLLER, Statuses, find_primary};
use crate::damaged_files::query_text;
use crate::mixed_versions::kill_primary;
use crate::writer::{Writer, start_writing};

/// Replaces a standby whose agent is paused, so that its server keeps reconnecting. Also returns whether that
/// server streams again, and the members' indexes.
async fn replace_paused_standby(fault_names: &'static str) -> (Cluster, Writer, bool, [usize; 3]) {
    let (mut cluster, writer, indexes @ [primary, replaced, _]) = start_writing(fault_names).await;
    cluster.signal_agent(replaced, Signal::STOP);
    cluster.replace_machine(replaced).await.unwrap();
    let is_streaming =
        wait_for_connection(&cluster, primary, replaced, "certificate verify failed").await;
    (cluster, writer, is_streaming, indexes)
}

/// Returns true once the member `replaced` streams from `primary`, or false once `primary` logs `refusal`.
async fn wait_for_connection(
    cluster: &Cluster,
    primary: usize,
    replaced: usize,
    refusal: &str,
) -> bool {
    let client = cluster.connect_member(primary).await;
    let query = format!(
        "SELECT count(*)::text FROM pg_stat_replication WHERE application_name = 'member_{replaced}'"
    );
    let find_outcome = async || {
        let is_streaming = query_text(&client, &query).await == "1";
        (is_streaming || cluster.read_log(primary).contains(refusal)).then_some(is_streaming)
    };
    POLLER
        .wait_for_value("the old machine's connection", find_outcome)
        .await
}

#[tokio::test]
async fn replaced_standby_is_fenced_without_a_failover_and_exits_when_it_returns() {
    let (mut cluster, writer, is_streaming, indexes @ [primary, replaced, standby]) =
        replace_paused_standby("").await;
    assert!(!is_streaming, "the old machine can acknowledge commits");
    let error = cluster
        .replace_machine(standby)
        .await
        .unwrap_err()
        .to_string();
    assert!(
        error.contains(&format!("member {replaced} is unreachable")),
        "{error}"
    );
    cluster.start_member(replaced);
    writer.assert_recovery(&cluster).await;
    assert_eq!(cluster.wait_until_healthy().await, indexes);
    cluster.signal_agent(OLD_MACHINE, Signal::CONT);
    assert!(
        !cluster.wait_for_exit(OLD_MACHINE),
        "the old machine reported no error"
    );

    cluster.isolate_standby(standby, primary).await;
    writer.wait_for_writes().await;
    cluster.kill_member(primary);
    cluster.signal_member(standby, Signal::CONT);
    assert_eq!(
        cluster.wait_for_statuses("a primary", find_primary).await,
        replaced
    );
    assert_eq!(writer.count_lost_rows(&cluster).await, 0);
}

#[tokio::test]
async fn replaced_standby_streams_without_the_fence() {
    assert!(replace_paused_standby("skip_replacement_fence").await.2);
}

/// Upgraded members give a peer of release 0.2.0 a certificate, so this restores its own kind of setting.
#[tokio::test]
async fn replaced_standby_of_the_released_version_is_fenced_without_a_certificate() {
    let mut cluster = Cluster::start_released().await;
    let writer = Writer::start(&cluster).await;
    let [former, primary, replaced] = cluster.wait_until_healthy().await;
    cluster.is_released = [false; 3];
    cluster.kill_member(primary);
    cluster.start_member(primary);
    writer.assert_recovery(&cluster).await;
    kill_primary(&mut cluster, &writer, former, replaced).await;
    cluster.start_member(former);
    writer.assert_recovery(&cluster).await;

    cluster.signal_agent(replaced, Signal::STOP);
    let old_client = cluster.connect_member(replaced).await;
    cluster.replace_machine(replaced).await.unwrap();
    let address = cluster.addresses[primary].postgres;
    let url = cluster.config.format_member_url(primary);
    let config: tokio_postgres::Config = url.parse().unwrap();
    let statement = format!(
        "ALTER SYSTEM SET primary_conninfo = \
         'host={} port={} user={} password={} sslmode=require application_name=member_{replaced}'",
        address.ip(),
        address.port(),
        config.get_user().unwrap(),
        String::from_utf8_lossy(config.get_password().unwrap()),
    );
    for statement in [&statement, "SELECT pg_reload_conf()"] {
        old_client.batch_execute(statement).await.unwrap();
    }
    let refusal = "requires a valid client certificate";
    assert!(
        !wait_for_connection(&cluster, primary, replaced, refusal).await,
        "the old machine can acknowledge commits"
    );
    cluster.start_member(replaced);
    writer.assert_recovery(&cluster).await;

    // The backup command of the manual.
    let directory = cluster.get_directory(former);
    let program_directory = find_postgres_directory(&directory.join("data")).unwrap();
    let status = Command::new(program_directory.join("pg_basebackup"))
        .args([
            "--checkpoint=fast",
            "--no-sync",
            "--dbname",
            &url,
            "--pgdata",
        ])
        .arg(directory.with_extension("backup"))
        .env("PGSSLCERT", directory.join("run/member.crt"))
        .env("PGSSLKEY", directory.join("run/member.key"))
        .status();
    assert!(status.await.unwrap().success());
}

#[tokio::test]
async fn unchanged_address_concurrent_command_and_stale_file_are_refused() {
    let cluster = Cluster::start("").await;
    let [primary, first, second] = cluster.wait_until_healthy().await;
    let replace_from_copy = async |index: usize, last_octet: u8| {
        let path = cluster.get_directory(index).with_extension("json");
        cluster.config.save_file(&path).unwrap();
        let result = replace_member(&path, index, [127, 0, 0, last_octet].into(), None).await;
        result.map_err(|error| error.to_string())
    };
    let error = replace_from_copy(primary, 1).await.unwrap_err();
    assert!(error.contains("already has the address"), "{error}");
    let results = tokio::join!(replace_from_copy(first, 2), replace_from_copy(second, 3));
    assert!(results.0.is_ok() != results.1.is_ok(), "{results:?}");
    let error = replace_from_copy(primary, 4).await.unwrap_err();
    assert!(error.contains("predates the replacement"), "{error}");
}

/// Returns a cluster with an untrusted standby, and the index of its primary.
async fn start_with_untrusted_standby() -> (Cluster, Writer, usize) {
    let (mut cluster, writer, [primary, restarted, _]) = start_writing("").await;
    // The restarted standby cannot stream, so it cannot become trusted.
    let rules_path = cluster.get_directory(primary).join("data/pg_hba.conf");
    std::fs::write(rules_path, "host all all all scram-sha-256\n").unwrap();
    cluster.signal_postmaster(primary, Signal::HUP);
    cluster.kill_member(restarted);
    let client = cluster.connect_member(primary).await;
    client
        .batch_execute("CREATE TABLE payments ()")
        .await
        .unwrap();
    cluster.start_member(restarted);
    let find_standby = |statuses: &Statuses| {
        matches!(statuses[restarted].as_ref()?.role, Role::Standby { .. }).then_some(())
    };
    cluster.wait_for_statuses("a standby", find_standby).await;
    (cluster, writer, primary)
}

#[tokio::test]
async fn running_machine_is_not_replaced_while_a_peer_is_untrusted() {
    let (mut cluster, _writer, primary) = start_with_untrusted_standby().await;
    let error = cluster.replace_machine(primary).await.unwrap_err();
    assert!(error.to_string().contains("is not trusted"), "{error}");
}

#[tokio::test]
async fn running_machine_that_only_its_peers_reach_is_not_replaced_while_one_is_untrusted() {
    let (mut cluster, _writer, primary) = start_with_untrusted_standby().await;
    let silent_port = ReservedPort::pick().unwrap();
    let mut config = serde_json::to_value(&cluster.config).unwrap();
    config["members"][primary]["address"]["heartbeat"] = json!(silent_port.get_address());
    fs::write(cluster.get_config_path(), config.to_string()).unwrap();
    let error = cluster.replace_machine(primary).await.unwrap_err();
    assert!(error.to_string().contains("is not trusted"), "{error}");
}

#[tokio::test]
async fn file_of_an_interrupted_command_replaces_no_machine_without_the_checks() {
    let (cluster, _writer, primary) = start_with_untrusted_standby().await;
    let ports = [(); 2].map(|()| ReservedPort::pick().unwrap());
    let [postgres, heartbeat] = ports.each_ref().map(ReservedPort::get_address);
    let original = serde_json::to_value(&cluster.config).unwrap();
    let mut machine = original["members"][primary].clone();
    machine["address"] = json!({"postgres": postgres, "heartbeat": heartbeat});
    machine["generation"] = json!(1_u64 << 32);
    // Release 0.3.0 saves the machine among the members.
    let [mut pending_config, mut released_config] = [original.clone(), original];
    pending_config["pending_machine"] = json!([primary, machine]);
    released_config["members"][primary] = machine;
    let path = cluster.get_directory(primary).with_extension("json");
    for config in [released_config, pending_config] {
        fs::write(&path, config.to_string()).unwrap();
        let config = ReplicationConfig::load(&path).unwrap();
        fetch_statuses(&config, Duration::from_secs(1))
            .await
            .unwrap();
        let numbers = Some([postgres.port(), heartbeat.port()]);
        let error = replace_member(&path, primary, postgres.ip(), numbers)
            .await
            .unwrap_err();
        assert!(error.to_string().contains("is not trusted"), "{error}");
    }
    assert_eq!(
        cluster.wait_for_statuses("a primary", find_primary).await,
        primary
    );
}

#[tokio::test]
async fn accepted_machine_is_resumed_and_its_address_is_refused_once_it_runs() {
    let mut cluster = Cluster::start("").await;
    let [_, replaced, _] = cluster.wait_until_healthy().await;
    let mut interrupted_config = serde_json::to_value(&cluster.config).unwrap();
    cluster.replace_machine(replaced).await.unwrap();
    let expected = serde_json::to_value(&cluster.config).unwrap();
    interrupted_config["pending_machine"] = json!([replaced, expected["members"][replaced]]);
    let path = cluster.get_config_path();
    fs::write(&path, interrupted_config.to_string()).unwrap();
    let repeat_command =
        async || replace_member(&path, replaced, [127, 0, 0, 1].into(), None).await;
    repeat_command().await.unwrap();
    let config: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    assert!(config == expected, "the file has another machine");

    cluster.start_member(replaced);
    cluster.wait_until_healthy().await;
    let error = repeat_command().await.unwrap_err();
    assert!(
        error.to_string().contains("already has the address"),
        "{error}"
    );
}

#[tokio::test]
async fn running_primary_is_replaced_although_the_others_restart_before_its_replacement_starts() {
    let (mut cluster, writer, [primary, first, second]) = start_writing("").await;
    let old_config = cluster.config.clone();
    cluster.replace_machine(primary).await.unwrap();
    assert!(
        !cluster.wait_for_exit(OLD_MACHINE),
        "the old machine reported no error"
    );
    writer.wait_for_writes().await;
    cluster.kill_all_members();
    // Neither has the new file, and one has also lost its record of the replacement.
    old_config.save_file(&cluster.get_config_path()).unwrap();
    let record_path = cluster.get_directory(first).join("members.json");
    std::fs::remove_file(&record_path).unwrap();
    cluster.start_member(first);
    cluster.start_member(second);
    POLLER
        .wait_until("the record", async || record_path.exists())
        .await;
    cluster
        .config
        .save_file(&cluster.get_config_path())
        .unwrap();
    cluster.start_member(primary);
    writer.assert_recovery(&cluster).await;
}
