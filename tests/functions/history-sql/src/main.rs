//! Writes rows 0 and 1 of each execution on two connections, with a delay between them so that
//! faults land inside the transaction. A deferred trigger adds row 2, and row 3 is rolled back.
//! A third of the executions also increment one of four counters.

use std::time::Duration;

use clonesafe_sdk::Error;
use deadpool_postgres::{Manager, ManagerConfig, Pool, RecyclingMethod};
use history::Report;
use tokio::time::sleep;
use tokio_postgres::NoTls;

const INSERT_SQL: &str = "INSERT INTO executions VALUES ($1, $2)";
const LAST_BLOCK_SQL: &str = "INSERT INTO last_blocks VALUES ($1)";
const INCREMENT_SQL: &str =
    "UPDATE counters SET value = value + 1 WHERE counter_index = $1 RETURNING value";
const MAX_DELAY_MS: u64 = 250;
const MAX_LOCKED_DELAY_MS: u64 = 40;

async fn write_rows(pool: &Pool, report: &mut Report) -> Result<(), Error> {
    let (first_client, mut second_client) = (pool.get().await?, pool.get().await?);
    let insert = first_client.prepare_cached(INSERT_SQL).await?;
    first_client.execute(&insert, &[&report.id, &0]).await?;
    sleep(Duration::from_millis(fastrand::u64(..MAX_DELAY_MS))).await;

    let block = second_client.transaction().await?;
    block.execute(INSERT_SQL, &[&report.id, &3]).await?;
    block.rollback().await?;

    let block = second_client.transaction().await?;
    block.execute(INSERT_SQL, &[&report.id, &1]).await?;
    block.execute(LAST_BLOCK_SQL, &[&report.id]).await?;
    if fastrand::u8(..3) == 0 {
        let counter_index = fastrand::i32(0..4);
        let row = block.query_one(INCREMENT_SQL, &[&counter_index]).await?;
        report.increment = Some((counter_index, row.try_get(0)?));
    }
    block.commit().await?;
    sleep(Duration::from_millis(fastrand::u64(..MAX_LOCKED_DELAY_MS))).await;
    Ok(())
}

fn main() -> Result<(), Error> {
    history::run_function(|| {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let config = ManagerConfig {
            recycling_method: RecyclingMethod::Verified,
        };
        let manager = Manager::from_config(std::env::var("DATABASE_URL")?.parse()?, NoTls, config);
        let pool = Pool::builder(manager).max_size(2).build()?;
        // Puts a connection and a prepared statement into the image.
        runtime.block_on(async {
            pool.get().await?.prepare_cached(INSERT_SQL).await?;
            Ok::<_, Error>(())
        })?;
        Ok(move |report: &mut Report| runtime.block_on(write_rows(&pool, report)))
    })
}
