//! Webhooks of executions that do not commit, and those that meet an outage or a restore.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use futures::future::join_all;

use super::*;
use crate::backups::{back_up_database, install_backup, restore_to_printed_end};
use crate::harness::Pause;

/// Returns the webhooks of executions that failed, or lost their request ID to another.
async fn stage_without_commit(fault_names: &[&str]) -> Value {
    let (cluster, receiver, _) =
        start_with_endpoint(Cluster::create_builder().inject_faults(fault_names)).await;
    let payload = json!({"webhooks": [build_webhook("shop", "failed", 0)], "ending": "error"});
    assert!(
        crate::sql::invoke_until_answered(&cluster, "void", payload)
            .await
            .is_function_error()
    );
    let payload = json!({"webhooks": [build_webhook("shop", "rejected", 0)], "ending": "signal"});
    staging::cause_rejected_commit(&cluster, payload).await;
    json!(receiver.list_ids("shop"))
}

#[tokio::test]
async fn uncommitted_execution_sends_no_webhook() {
    assert_eq!(stage_without_commit(&[]).await, json!([]));
}

#[tokio::test]
async fn rejected_commit_sends_its_webhook_if_its_outcome_is_ignored() {
    assert_eq!(
        stage_without_commit(&["stage_rejected_messages"]).await,
        json!(["rejected"])
    );
}

/// Returns whether a webhook was sent while its commit was visible on the primary, and on no standby.
async fn stage_without_replication(fault_names: &[&str]) -> bool {
    let (cluster, receiver, _) =
        start_with_endpoint(Cluster::create_builder().inject_faults(fault_names)).await;
    let set_standbys = async |names| {
        execute_script(
            &cluster,
            &format!("ALTER SYSTEM SET synchronous_standby_names = '{names}'"),
        )
        .await;
        execute_script(&cluster, "SELECT pg_reload_conf()").await;
    };
    let withhold_replication = async {
        wait_for_execution(&cluster, "payment").await;
        set_standbys("absent").await;
        let waits = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        wait_until("commits wait", async || {
            cluster
                .query_count(&format!("SELECT count(*) {waits}"))
                .await
                > 0
        })
        .await;
        release_handlers(&cluster);
        // A commit whose wait is cancelled becomes visible, and the relay claims its row every 2 s.
        let query = format!(
            "SELECT (SELECT count(*) FROM clonesafe.outbox), count(pg_cancel_backend(pid)) {waits}"
        );
        let mut visible_time = None;
        let is_sent = wait_for_value("the webhook is visible for 10 s", async || {
            if cluster.query_count(&query).await > 0 {
                visible_time.get_or_insert_with(std::time::Instant::now);
            }
            let is_sent = !receiver.list_ids("shop").is_empty();
            (is_sent || visible_time.is_some_and(|time| time.elapsed().as_secs() >= 10))
                .then_some(is_sent)
        });
        let is_sent = is_sent.await;
        set_standbys("").await;
        is_sent
    };
    let payload = json!({"webhooks": [build_webhook("shop", "a", 0)], "ending": "signal"});
    let (_, is_sent) = tokio::join!(
        cluster
            .get_client()
            .invoke_function("void", "payment", payload),
        withhold_replication
    );
    receiver.wait_for_ids("shop", 1).await;
    is_sent
}

#[tokio::test]
async fn webhook_waits_for_the_replication_of_its_commit() {
    assert!(!stage_without_replication(&[]).await);
}

#[tokio::test]
async fn webhook_precedes_the_replication_if_a_cancelled_wait_counts() {
    assert!(stage_without_replication(&["ignore_warnings"]).await);
}

/// No request is retried, so the faults leave executions without a commit, and commits without a response.
#[tokio::test]
async fn exactly_the_committed_webhooks_arrive_across_a_failover_under_load() {
    let (cluster, receiver, secret) =
        start_with_endpoint(Cluster::create_builder().add_arguments(&["--ha"])).await;
    let source = "import clonesafe
def handler(event, context):
    webhook_id = clonesafe.Outbox().stage_webhook(context, 'shop', context.request_id)
    clonesafe.Ledger().stage_entries(context, [webhook_id])
    assert event % 10, 'failed on purpose'
    return webhook_id";
    cluster
        .deploy_directory(
            cluster.write_python_function("void", source, "[[probes]]\npayload = '1'"),
            &[],
        )
        .await;
    let (acknowledged_ids, is_running) = (RefCell::new(BTreeSet::new()), Cell::new(true));
    let load = join_all((0..32).map(async |client_index| {
        let client = &cluster.clients[client_index % 2];
        for index in (0..).take_while(|_| is_running.get()) {
            match client
                .try_invoke("void", &format!("{client_index}-{index}"), json!(index))
                .await
            {
                Ok(response) if response.is_acknowledged() => {
                    acknowledged_ids
                        .borrow_mut()
                        .insert(response.parse_json().as_str().unwrap().to_owned());
                }
                _ => tokio::time::sleep(std::time::Duration::from_millis(50)).await,
            }
        }
    }));
    let wait_for_commits = async || {
        let target_count = acknowledged_ids.borrow().len() + 300;
        wait_until("requests commit", async || {
            acknowledged_ids.borrow().len() >= target_count
        })
        .await;
    };
    let faults = async {
        wait_for_commits().await;
        let query = "SELECT split_part(pg_read_file('postmaster.pid'), E'\\n', 1)::bigint";
        let primary_pid = u32::try_from(cluster.query_count(query).await).unwrap();
        // The pause keeps the supervisor from restarting the primary before it has a successor.
        let pause = Pause::stop_process_tree(primary_pid);
        wait_for_commits().await;
        send_signal(primary_pid, Signal::KILL);
        drop(pause);
        // The gateways die while webhooks are unanswered, and those must be sent again.
        receiver.set_status("shop", None);
        let answered_count = receiver.list_requests("shop").len();
        wait_until("a webhook is unanswered", async || {
            receiver.list_requests("shop").len() > answered_count
        })
        .await;
        let unanswered_requests = receiver.list_requests("shop").split_off(answered_count);
        join_all(["gateway-0", "gateway-1", "ledger-0"].map(|name| cluster.kill_node(name))).await;
        receiver.set_status("shop", Some(200));
        wait_for_commits().await;
        is_running.set(false);
        unanswered_requests
    };
    let (_, unanswered_requests) = tokio::join!(load, faults);
    wait_until_delivered(&cluster).await;

    let query = "SELECT entry #>> '{}', to_json(request_id)::text FROM clonesafe.ledger_entries";
    let rows = cluster
        .connect_database()
        .await
        .query(query, &[])
        .await
        .unwrap();
    let committed =
        BTreeSet::<(&str, &str)>::from_iter(rows.iter().map(|row| (row.get(0), row.get(1))));
    let requests = receiver.list_requests("shop");
    let received = BTreeSet::from_iter(
        requests
            .iter()
            .map(|request| (&*request.headers["webhook-id"], &*request.body)),
    );
    assert_eq!(
        committed.difference(&received).next(),
        None,
        "a webhook was lost"
    );
    assert_eq!(
        received.difference(&committed).next(),
        None,
        "an uncommitted webhook was sent"
    );
    assert!(
        acknowledged_ids
            .take()
            .is_subset(&receiver.list_ids("shop"))
    );
    for unanswered in unanswered_requests {
        assert!(
            requests
                .iter()
                .filter(|request| request.body == unanswered.body)
                .count()
                > 1
        );
    }
    assert!(verify_signatures(&secret, &requests).await);
}

#[tokio::test]
async fn webhooks_of_all_cells_use_the_endpoints_of_cell_0() {
    let (cluster, receiver, secret) = start_with_endpoint(crate::cells::create_builder(2)).await;
    let mut webhook_ids = BTreeSet::from_iter((10..30).map(|index| index.to_string()));
    for (index, id) in webhook_ids.iter().enumerate() {
        let payload = json!({"webhooks": [build_webhook("shop", id, 600)]});
        let request_id = &crate::cells::create_request_ids::<2>("void", id)[index % 2];
        cluster
            .get_client()
            .invoke_until_acknowledged("void", request_id, payload)
            .await;
    }
    for id in webhook_ids.split_off("22") {
        assert_eq!(cancel_message(&cluster, &id).await, 200);
    }
    wait_until("the webhooks are stored", async || {
        list_messages(&cluster, "void").await.len() == 12
    })
    .await;
    run_command_line(&cluster, "keys rotate secret")
        .await
        .assert_success();

    let other_cell = cluster.connect_cell(1).await;
    let pause = Pause::stop_process_tree(cluster.get_node("database-0").pid);
    let script = "UPDATE clonesafe.messages SET due_at = now() WHERE state = 'pending'";
    assert!((1..12).contains(&other_cell.execute(script, &[]).await.unwrap()));
    let query = "SELECT FROM clonesafe.messages WHERE refusal_count > 0 AND failure_count = 0";
    wait_until("the outage costs no attempt", async || {
        other_cell.execute(query, &[]).await.unwrap() > 0
    })
    .await;
    drop(pause);
    execute_script(&cluster, script).await;
    assert!(verify_signatures(&secret, &receiver.wait_for_ids("shop", 12).await).await);
    wait_until_no_message_is_listed(&cluster).await;
    assert_eq!(receiver.list_ids("shop"), webhook_ids);
}

#[tokio::test]
async fn restore_suspends_webhooks_and_keeps_their_secrets() {
    let (mut cluster, receiver, secret) = start_with_endpoint(Cluster::create_builder()).await;
    stage_webhooks(&cluster, &[build_webhook("shop", "a", 600)]).await;
    wait_until_outbox_is_empty(&cluster).await;
    back_up_database(&cluster).await;
    install_backup(&mut cluster).await;
    restore_to_printed_end(&cluster, "--data-dir data --live").await;
    cluster.restart_nodes().await;
    execute_script(
        &cluster,
        "UPDATE clonesafe.messages SET due_at = now(), first_due_at = now()",
    )
    .await;
    wait_until("the due webhook is reported as suspended", async || {
        let output = run_command_line(&cluster, "status").await.stdout;
        output.contains("suspended: void (webhooks)") && !output.contains("due for 0 s")
    })
    .await;
    assert!(receiver.list_ids("shop").is_empty());
    run_command_line(&cluster, "messages resume void")
        .await
        .assert_success();
    assert!(verify_signatures(&secret, &receiver.wait_for_ids("shop", 1).await).await);
}
