//! The database of a local cluster.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clonesafe_postgres::{PrivateServer, ServerSize};
use rustix::process::Signal;

use super::data_directory::DataDirectory;
use super::ports::PortTable;
use super::supervisor::{NodeSpec, Tier};

const NODE_NAME: &str = "database-0";
/// Covers crash recovery.
const START_TIMEOUT: Duration = Duration::from_secs(300);

pub struct LocalDatabase {
    server: Arc<PrivateServer>,
    address: SocketAddr,
}

impl LocalDatabase {
    pub fn prepare(
        directory: &DataDirectory,
        ports: &mut PortTable,
        size: ServerSize,
    ) -> Result<Self> {
        let address = ports.reserve_for_database(NODE_NAME)?;
        let server = PrivateServer::prepare(&directory.join("postgres"), address.port(), size)?;
        Ok(Self {
            server: Arc::new(server),
            address,
        })
    }

    pub fn url(&self) -> &str {
        self.server.url()
    }

    pub fn build_specs(&self) -> Vec<NodeSpec> {
        let server = Arc::clone(&self.server);
        vec![NodeSpec {
            name: NODE_NAME.to_owned(),
            role: "database",
            address: Some(self.address),
            tier: Tier::Database,
            // PostgreSQL's fast shutdown. SIGTERM would wait for clients to disconnect.
            stop_signal: Signal::INT,
            create_command: Box::new(move || Ok(server.create_command()?)),
        }]
    }

    pub async fn wait_until_ready(&self) -> Result<()> {
        Ok(self.server.wait_until_ready(START_TIMEOUT).await?)
    }

    /// Kills the backends that remain if the postmaster had to be killed.
    pub fn kill_remaining_processes(&self) -> Result<()> {
        self.server.create_command()?;
        Ok(())
    }
}
