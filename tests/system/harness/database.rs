//! Reads a cluster's database as its administrator.

use tokio_postgres::NoTls;

use super::{Cluster, wait_for_value};

impl Cluster {
    /// Connects to the primary, and waits for it if it is down.
    pub async fn connect_database(&self) -> tokio_postgres::Client {
        Self::connect_url(&self.database_url).await
    }

    pub async fn connect_cell(&self, cell_index: usize) -> tokio_postgres::Client {
        Self::connect_url(&self.read_cluster_file().cell_database_urls[cell_index]).await
    }

    pub async fn connect_url(url: &str) -> tokio_postgres::Client {
        let (client, connection) =
            wait_for_value("the database accepts a connection", async || {
                tokio_postgres::connect(url, NoTls).await.ok()
            })
            .await;
        tokio::spawn(connection);
        client
    }

    /// Returns the result of a query for one `bigint`.
    pub async fn query_count(&self, query: &str) -> i64 {
        let database = self.connect_database().await;
        database.query_one(query, &[]).await.unwrap().get(0)
    }

    pub async fn count_ledger_entries(&self) -> i64 {
        self.query_count("SELECT count(*) FROM clonesafe.ledger_entries")
            .await
    }

    pub async fn count_committed_requests(&self) -> i64 {
        self.query_count("SELECT count(*) FROM clonesafe.requests")
            .await
    }

    pub async fn find_latest_version_id(&self) -> u64 {
        let query = "SELECT max(version_id) FROM clonesafe.function_versions";
        self.query_count(query).await.cast_unsigned()
    }
}
