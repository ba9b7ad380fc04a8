//! `clonesafe feed`

use std::time::Duration;

use anyhow::{Result, ensure};
use clonesafe_package::FunctionName;
use clonesafe_protocol::feed::FeedPage;
use reqwest::{Method, StatusCode};

use crate::client::{ClusterOptions, GatewayClient, append_query, read_error_response};
use crate::output::{print_line, write_output};
use crate::standard_error::print_diagnostic;

const WAIT_S: &str = "10";
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add every ledger entry that a function commits from now on to its feed
    Enable {
        /// The function's name
        name: FunctionName,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// Print a function's feed as JSON lines, each with one page of entries and its cursor
    Read {
        /// The function's name
        name: FunctionName,
        /// Continue after the page with this cursor [default: from the oldest retained entry]
        #[arg(long, value_name = "CURSOR")]
        after: Option<String>,
        /// Keep printing new entries, also after an outage
        #[arg(long, short)]
        follow: bool,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
}

pub async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Enable { name, cluster } => {
            let client = cluster.connect_client().await?;
            client
                .send_confirmed_change(client.build_request(Method::PUT, &format_path(&name)))
                .await?;
            print_line!("The feed of {name} is enabled");
            Ok(())
        }
        Command::Read {
            name,
            after,
            follow,
            cluster,
        } => print_pages(&cluster.connect_client().await?, &name, after, follow).await,
    }
}

fn format_path(name: &FunctionName) -> String {
    format!("/v1/functions/{name}/feed")
}

async fn print_pages(
    client: &GatewayClient,
    name: &FunctionName,
    mut cursor: Option<String>,
    follows: bool,
) -> Result<()> {
    loop {
        let path = append_query(
            &format_path(name),
            &[
                ("after", cursor.as_deref()),
                ("wait_s", follows.then_some(WAIT_S)),
            ],
        );
        let page: FeedPage = match follows {
            true => fetch_with_retries(client, &path).await?,
            false => {
                client
                    .fetch_document(client.build_request(Method::GET, &path))
                    .await?
            }
        };
        let cells = &page.unavailable_cells;
        if page.entries.is_empty() && !follows {
            ensure!(
                cells.is_empty(),
                "the cells {cells:?} did not answer; continue from the last cursor"
            );
            return Ok(());
        }
        if !page.entries.is_empty()
            && !write_output((serde_json::to_string(&page)? + "\n").as_bytes())
        {
            return Ok(());
        }
        cursor = Some(page.cursor);
    }
}

async fn fetch_with_retries(client: &GatewayClient, path: &str) -> Result<FeedPage> {
    loop {
        let error = match client
            .fetch_response(client.build_request(Method::GET, path))
            .await
        {
            Ok(response) if response.status().is_success() => match response.json().await {
                Ok(page) => return Ok(page),
                Err(error) => client.describe_connection_error(error),
            },
            Ok(response)
                if response.status().is_server_error()
                    || response.status() == StatusCode::TOO_MANY_REQUESTS =>
            {
                read_error_response(response).await
            }
            Ok(response) => return Err(read_error_response(response).await),
            Err(error) => error,
        };
        print_diagnostic!("retrying: {error}");
        client.switch_gateway();
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
