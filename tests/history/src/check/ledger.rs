//! Streams the entries of the history functions out of PostgreSQL.

use std::pin::pin;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use serde::Deserialize;
use tokio_postgres::{Client, NoTls};

use crate::workload::Function;

#[derive(Clone, Debug)]
pub struct Entry {
    pub function: Function,
    pub request_id: String,
    pub entry_index: i32,
    pub generation: u64,
    /// Orders commits without a clock. A transaction has its ID before it commits, and a successor
    /// gets the slot only after that commit's result or deadline.
    pub transaction_id: u32,
    /// The highest transaction ID that is known to precede the fence check.
    pub commit_position: u32,
    /// The ID that the execution generated.
    pub execution_id: String,
    /// The execution's response body, in the entry with index 0.
    pub response: Option<String>,
}

/// A response body. See the guest for the fields.
#[derive(Clone, Debug, Deserialize)]
#[cfg_attr(test, derive(serde::Serialize))]
pub struct Report {
    pub request_id: String,
    pub variant: u8,
    pub release: u16,
    pub increment: Option<(i32, i64)>,
    pub id: String,
    pub nonce: String,
    pub random: String,
    pub library_random: String,
    pub generation: u64,
    pub worker_id: String,
    pub invocation_index: u64,
    pub hook_generation: u64,
    pub resumed_at_us: u64,
    pub host_id: String,
    pub epoch: u64,
    pub slot_index: u32,
}

pub async fn connect_to_database(database_url: &str) -> Result<Client> {
    let mut config: tokio_postgres::Config =
        database_url.parse().context("parsing the database URL")?;
    config.connect_timeout(std::time::Duration::from_secs(2));
    let (client, connection) =
        (config.connect(NoTls).await).context("connecting to the database")?;
    tokio::spawn(connection);
    Ok(client)
}

/// A view has no `xmin`. The join repeats an entry for each transaction in which its generation wrote
/// its request ID, so entries that are split over two transactions violate `WrongEntries`.
const TRANSACTION_ID_JOIN: &str = "
    JOIN (
        SELECT DISTINCT function_name, request_id, generation, id::text::oid AS transaction_id FROM (
            SELECT function_name, request_id, generation, xmin AS id FROM clonesafe.ledger_commits
            UNION ALL
            SELECT function_name, request_id, generation, xmin FROM clonesafe.unpartitioned_entries
        ) AS stored
    ) AS commits USING (function_name, request_id, generation)";

pub async fn visit_entries(client: &Client, mut visit: impl FnMut(Entry)) -> Result<()> {
    let is_view = "SELECT to_regclass('clonesafe.ledger_commits') IS NOT NULL";
    let is_view: bool = client.query_one(is_view, &[]).await?.try_get(0)?;
    let (column, join) = if is_view {
        ("transaction_id", TRANSACTION_ID_JOIN)
    } else {
        ("xmin::text::oid", "")
    };
    let query = &format!(
        "SELECT function_name, request_id, entry_index, generation, {column}, \
         coalesce(entry->>'id', ''), entry->>'response' \
         FROM clonesafe.ledger_entries {join} WHERE function_name IN ($1, $2, $3)"
    );
    let rows = client.query_raw(query, Function::ALL.map(Function::get_name));
    let mut rows = pin!(rows.await.context("querying the ledger")?);
    while let Some(row) = rows.try_next().await.context("reading the ledger")? {
        visit(Entry {
            function: row.try_get::<_, &str>(0)?.parse()?,
            request_id: row.try_get(1)?,
            entry_index: row.try_get(2)?,
            generation: row.try_get::<_, i64>(3)?.cast_unsigned(),
            transaction_id: row.try_get(4)?,
            commit_position: row.try_get(4)?,
            execution_id: row.try_get(5)?,
            response: row.try_get(6)?,
        });
    }
    Ok(())
}
