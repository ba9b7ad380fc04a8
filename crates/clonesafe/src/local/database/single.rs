//! A single PostgreSQL server, whose postmaster is a child of the supervisor.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use clonesafe_postgres::{PrivateServer, ServerSize};
use rustix::process::Signal;

use super::{POSTMASTER_ROLE, START_TIMEOUT};
use crate::local::cells::LocalCell;
use crate::local::ports::PortTable;
use crate::local::supervisor::{NodeSpec, Tier};

pub struct SingleDatabase {
    pub name: String,
    server: Arc<PrivateServer>,
    address: SocketAddr,
}

impl SingleDatabase {
    pub fn prepare(
        cell: LocalCell,
        directory: &Path,
        ports: &mut PortTable,
        size: ServerSize,
    ) -> Result<Self> {
        let name = cell.format_node_name("database-0");
        let address = ports.reserve_for_database(&name)?;
        let mut server = PrivateServer::prepare(directory, address.port(), size)?;
        (server.protect_data()).with_context(|| format!("{name} cannot start"))?;
        Ok(Self {
            server: Arc::new(server),
            name,
            address,
        })
    }

    pub fn format_url(&self) -> String {
        self.server.get_url().to_owned()
    }

    pub fn build_spec(&self) -> NodeSpec {
        let server = Arc::clone(&self.server);
        NodeSpec {
            name: self.name.clone(),
            role: POSTMASTER_ROLE,
            address: Some(self.address),
            tier: Tier::Database,
            // PostgreSQL's fast shutdown. SIGTERM would wait for clients to disconnect.
            stop_signal: Signal::INT,
            create_command: Box::new(move || Ok(server.create_command()?)),
        }
    }

    pub async fn wait_until_ready(&self) -> Result<()> {
        Ok(self.server.wait_until_ready(START_TIMEOUT).await?)
    }

    pub fn escalate_shutdown(&self) {
        self.server.escalate_shutdown();
    }

    pub fn finish_shutdown(&self) -> Result<()> {
        Ok(self.server.finish_shutdown()?)
    }
}
