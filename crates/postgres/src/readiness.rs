//! Waits for a server that is starting.

use std::path::PathBuf;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout_at};

use crate::error::{PostgresError, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Waits until a connection to `url` succeeds.
pub(crate) async fn wait_for_connection(url: &str, timeout: Duration) -> Result<()> {
    let deadline = Instant::now() + timeout;
    let mut reason = "no response".to_owned();
    loop {
        match timeout_at(
            deadline,
            tokio_postgres::connect(url, tokio_postgres::NoTls),
        )
        .await
        {
            Ok(Ok(_)) => return Ok(()),
            Ok(Err(error)) if Instant::now() < deadline => reason = describe_error(&error),
            _ => return Err(PostgresError::NotReady { timeout, reason }),
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns the data directory and the port of the server that `url` reaches.
pub async fn identify_server(
    url: &str,
) -> std::result::Result<(PathBuf, String), tokio_postgres::Error> {
    let (client, connection) = tokio_postgres::connect(url, tokio_postgres::NoTls).await?;
    tokio::spawn(connection);
    let query = "SELECT current_setting('data_directory'), current_setting('port')";
    let row = client.query_one(query, &[]).await?;
    Ok((row.get::<_, &str>(0).into(), row.get(1)))
}

/// The client's errors keep the server's message in their source.
fn describe_error(error: &tokio_postgres::Error) -> String {
    std::error::Error::source(error).map_or_else(|| error.to_string(), ToString::to_string)
}
