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
    /// starts writing only after its grant, which waits for that commit.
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

pub async fn visit_entries(client: &Client, mut visit: impl FnMut(Entry)) -> Result<()> {
    let query = "SELECT function_name, request_id, entry_index, generation, xmin::text::oid, \
                 coalesce(entry->>'id', ''), entry->>'response' \
                 FROM clonesafe.ledger_entries WHERE function_name IN ($1, $2, $3)";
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
