//! A superuser session that observes the database and holds locks in it.

use tokio_postgres::{Client, NoTls};

pub struct Sql {
    client: Client,
    url: String,
}

impl Sql {
    pub async fn open_connection(url: &str) -> Self {
        let (client, connection) = tokio_postgres::connect(url, NoTls).await.unwrap();
        tokio::spawn(connection);
        Self {
            client,
            url: url.into(),
        }
    }

    pub async fn execute_script(&self, script: &str) {
        self.client.batch_execute(script).await.unwrap();
    }

    /// Returns `count(*)` over `source`, the text after `FROM`.
    pub async fn count_rows(&self, source: &str) -> i64 {
        let sql = format!("SELECT count(*) FROM {source}");
        self.client.query_one(&sql, &[]).await.unwrap().get(0)
    }

    pub async fn get_retention_tick(&self) -> i32 {
        let sql = "SELECT clonesafe.get_retention_tick()";
        self.client.query_one(sql, &[]).await.unwrap().get(0)
    }

    pub async fn query_number(&self, query: &str) -> i64 {
        self.client.query_one(query, &[]).await.unwrap().get(0)
    }

    pub async fn query_texts(&self, query: &str) -> Vec<String> {
        let rows = self.client.query(query, &[]).await.unwrap();
        rows.iter().map(|row| row.get(0)).collect()
    }

    pub async fn count_entries(&self) -> i64 {
        self.count_rows("clonesafe.ledger_entries").await
    }

    pub async fn count_lock_waiters(&self) -> i64 {
        self.count_rows("pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0")
            .await
    }

    pub async fn count_replication_waiters(&self) -> i64 {
        self.count_rows("pg_stat_activity WHERE wait_event = 'SyncRep'")
            .await
    }

    /// Runs `statement` in a transaction of a new session, which rolls back when it is dropped.
    pub async fn hold_transaction(&self, statement: &str) -> Self {
        let session = Self::open_connection(&self.url).await;
        session.execute_script(&format!("BEGIN; {statement}")).await;
        session
    }

    /// Blocks a commit of `request_id` after its fence check, with an uncommitted duplicate.
    pub async fn hold_request_id(&self, request_id: &str) -> Self {
        self.hold_transaction(&format!(
            "INSERT INTO clonesafe.epoch_requests
            SELECT max(epoch), now(), 0, 0, 0, 0, 0, false, 'tokenize', '{request_id}', '', ''
            FROM clonesafe.key_epochs"
        ))
        .await
    }
}
