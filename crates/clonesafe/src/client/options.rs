//! The options with which a client command finds its cluster.

use std::env;
use std::path::PathBuf;

use anyhow::Result;

use super::GatewayClient;
use crate::cluster_file::{CLUSTER_FILE_NAME, ClusterFile};
use crate::secrets::read_api_token;
use crate::user_directories::find_default_data_directory;

/// The options of every client command.
#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterOptions {
    /// The cluster file [default: $CLONESAFE_CLUSTER, then cluster.json in the default data directory]
    #[arg(long, value_name = "FILE", conflicts_with = "gateway_urls")]
    cluster: Option<PathBuf>,
    /// Use this gateway instead of a cluster file; repeatable
    #[arg(long = "gateway-url", value_name = "URL", value_delimiter = ',')]
    gateway_urls: Vec<String>,
    /// The file with the API token for --gateway-url [default: the value of $CLONESAFE_API_TOKEN]
    #[arg(long, value_name = "FILE", requires = "gateway_urls")]
    api_token_file: Option<PathBuf>,
    /// The PEM certificates of the authorities to trust for https [default: the system's]
    #[arg(long, value_name = "FILE", env = "CLONESAFE_CA_FILE")]
    ca_file: Option<PathBuf>,
}

/// The options of a client command that prints one document.
#[derive(clap::Args)]
pub struct OutputOptions {
    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

impl ClusterOptions {
    /// Returns a client that prefers the first gateway to pass a health check.
    pub async fn connect_client(&self) -> Result<GatewayClient> {
        let client = if self.gateway_urls.is_empty() {
            let cluster_file = ClusterFile::read_file(&self.find_cluster_file()?)?;
            GatewayClient::new(
                &cluster_file.gateway_urls,
                cluster_file.api_token,
                self.ca_file.as_deref(),
            )?
        } else {
            let api_token = read_api_token(self.api_token_file.as_deref())?;
            GatewayClient::new(&self.gateway_urls, api_token, self.ca_file.as_deref())?
        };
        if client.gateway_urls.len() > 1 {
            client.select_healthy_gateway().await;
        }
        Ok(client)
    }

    fn find_cluster_file(&self) -> Result<PathBuf> {
        let variable = env::var_os("CLONESAFE_CLUSTER").filter(|value| !value.is_empty());
        match self.cluster.clone().or(variable.map(PathBuf::from)) {
            Some(path) => Ok(path),
            None => Ok(find_default_data_directory()?.join(CLUSTER_FILE_NAME)),
        }
    }
}

/// It is also the query of the routes that take it.
#[derive(Clone, Copy, clap::Args, serde::Serialize)]
pub struct CellOption {
    /// Use only the cell with this index, in a cluster with several
    #[arg(long, value_name = "N")]
    cell: Option<usize>,
}
