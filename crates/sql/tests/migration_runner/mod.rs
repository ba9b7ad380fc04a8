//! A database in which the function `pay` applies migrations.

use std::time::Duration;

use clonesafe_database::{Database, Keys, parameters};
use clonesafe_postgres::TemporaryServer;
use clonesafe_protocol::api::Migration;
use clonesafe_protocol::keys::RootKeys;
use clonesafe_sql::apply_migrations;

pub struct Runner {
    pub server: TemporaryServer,
    pub database: Database,
    keys: Keys,
}

impl Runner {
    pub async fn start_database() -> Self {
        let server = TemporaryServer::start().await.unwrap();
        let database = Database::connect(server.get_url()).await.unwrap();
        let keys = Keys::follow(database.clone(), RootKeys::generate()).await;
        Self {
            server,
            database,
            keys: keys.unwrap(),
        }
    }

    /// Applies `files`, each a name and a script, and returns how many were new.
    pub async fn apply_files(&self, files: &[(&str, &str)]) -> Result<usize, String> {
        let migrations = Vec::from_iter(files.iter().map(|&(name, script)| Migration {
            name: name.into(),
            script: script.into(),
        }));
        let ring = self.keys.get_ring();
        match apply_migrations(&self.database, &ring, "pay", &migrations, || async { true }).await {
            Ok(report) => Ok(report.applied_names.len()),
            Err(error) => Err(error.to_string()),
        }
    }

    pub async fn count_rows(&self, sql: &str) -> usize {
        let rows = self.database.query_rows(sql, parameters![], Duration::MAX);
        rows.await.unwrap().len()
    }

    pub async fn wait_for_row(&self, sql: &str) {
        while self.count_rows(sql).await == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}
