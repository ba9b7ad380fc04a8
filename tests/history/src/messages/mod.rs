//! The load and the rules for messages and the ledger feed. The guest is `tests/functions/history-messages`.

mod client;
mod load;
mod rules;

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Result, ensure};

pub(crate) use self::load::{MessageHistory, MessageLoad};
use self::rules::{Entry, FinalState};
use crate::check::{Verdict, connect_to_database};
use crate::inject::{Cluster, wait_until};

const FUNCTION_NAME: &str = "history-messages";

pub(crate) async fn deploy_function(cluster: &Cluster, source_directory: &Path) -> Result<()> {
    let directory = source_directory.join("tests/functions").join(FUNCTION_NAME);
    cluster
        .run_gateway_command("deploy", Some(&directory))
        .await?;
    cluster
        .run_gateway_command(&format!("feed enable {FUNCTION_NAME}"), None)
        .await?;
    Ok(())
}

/// Waits until every due message has ended, and adds the violations to `verdict`.
pub(crate) async fn check_messages(
    cluster: &Cluster,
    load: &MessageLoad,
    mut history: MessageHistory,
    verdict: &mut Verdict,
) -> Result<()> {
    let database = connect_to_database(&cluster.database_urls[0]).await?;
    let distant_ids = history.list_distant_ids();
    let (pending_ids, dead_ids) = wait_until(async || {
        // No command shows a call before a gateway has taken it from there.
        let rows = database.query("SELECT FROM clonesafe.outbox
            UNION ALL SELECT FROM clonesafe.messages WHERE state = 'pending' AND request_id <> ALL ($1)", &[&distant_ids]).await?;
        ensure!(rows.is_empty(), "{} due messages have not ended", rows.len());
        Ok((list_request_ids(cluster, "pending").await?, list_request_ids(cluster, "dead").await?))
    })
    .await?;
    let query = "SELECT json_build_object('request_id', request_id, 'entry_index', entry_index, 'entry', entry)::text
        FROM clonesafe.ledger_entries WHERE function_name = $1";
    let rows = database.query(query, &[&FUNCTION_NAME]).await?;
    let entries = rows
        .iter()
        .map(|row| serde_json::from_str::<Entry>(row.get(0)));
    let state = FinalState {
        entries: entries.collect::<Result<_, _>>()?,
        pending_ids,
        dead_ids,
    };
    while load.read_page(&mut history.feed, 0).await? {}
    rules::check_rules(&history, &state, verdict);
    println!(
        "Checked {} requests of {FUNCTION_NAME}, {} entries and {} dead letters.",
        history.requests.len(),
        state.entries.len(),
        state.dead_ids.len()
    );
    ensure!(
        state
            .entries
            .iter()
            .any(|entry| entry.entry.parent_id.is_some()),
        "no staged call committed"
    );
    Ok(())
}

async fn list_request_ids(cluster: &Cluster, state: &str) -> Result<HashSet<String>> {
    #[derive(serde::Deserialize)]
    struct Status {
        request_id: String,
    }
    let arguments = format!("messages list {FUNCTION_NAME} --json --state {state}");
    let statuses: Vec<Status> =
        serde_json::from_str(&cluster.run_gateway_command(&arguments, None).await?)?;
    Ok(statuses
        .into_iter()
        .map(|status| status.request_id)
        .collect())
}
