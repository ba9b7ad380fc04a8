//! `clonesafe messages`

use anyhow::Result;
use clonesafe_package::FunctionName;
use clonesafe_protocol::messages::{
    CancellationRequest, MESSAGE_PAGE_SIZE, MessageStatus, Redrive, RedriveRequest,
};
use reqwest::Method;

use crate::client::{ClusterOptions, GatewayClient, OutputOptions, append_query};
use crate::output::{format_time, print_json, print_line, print_table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the pending messages and dead letters of a function
    List {
        /// The function that receives the invocations or stages the webhooks
        name: FunctionName,
        /// List only the messages in this state
        #[arg(long, value_parser = ["pending", "dead"])]
        state: Option<String>,
        #[command(flatten)]
        options: OutputOptions,
    },
    /// Make dead letters pending again, with new retries and a new age
    Redrive {
        /// The function that receives the invocations or stages the webhooks
        name: FunctionName,
        /// The dead letter's request ID
        #[arg(value_name = "ID", required_unless_present = "all")]
        request_id: Option<String>,
        /// Redrive every dead letter of the function
        #[arg(long, conflicts_with = "request_id")]
        all: bool,
        /// Redrive only the webhooks to this endpoint
        #[arg(long)]
        endpoint: Option<String>,
        #[command(flatten)]
        options: OutputOptions,
    },
    /// Deliver a function's messages again after a restore from a backup
    Resume {
        /// The function that receives the invocations or stages the webhooks
        name: FunctionName,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// Remove a message, so that its invocation cannot commit or its webhook is not sent again
    Cancel {
        /// The function that receives the invocation or stages the webhook
        name: FunctionName,
        /// The message's request ID
        #[arg(value_name = "ID")]
        request_id: String,
        /// The webhook's endpoint, if an invocation or another webhook has the same ID
        #[arg(long)]
        endpoint: Option<String>,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
}

pub async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::List {
            name,
            state,
            options,
        } => {
            let client = options.cluster.connect_client().await?;
            let statuses = fetch_messages(&client, &name, state.as_deref()).await?;
            match options.json {
                true => print_json(&statuses)?,
                false => print_messages(statuses),
            }
        }
        Command::Redrive {
            name,
            request_id,
            all,
            endpoint,
            options,
        } => {
            let client = options.cluster.connect_client().await?;
            let request = client
                .build_long_request(
                    Method::POST,
                    &format!("/v1/functions/{name}/messages/redrives"),
                )
                .json(&RedriveRequest {
                    request_id,
                    all,
                    endpoint,
                });
            let redrive: Redrive = client.fetch_document(request).await?;
            match options.json {
                true => print_json(&redrive)?,
                false => print_line!(
                    "Dead letters that are pending again: {}",
                    redrive.message_count
                ),
            }
        }
        Command::Resume { name, cluster } => {
            let client = cluster.connect_client().await?;
            let path = format!("/v1/functions/{name}/messages/resumptions");
            client
                .send_request(client.build_request(Method::POST, &path))
                .await?;
            print_line!("The messages of {name} are not suspended");
        }
        Command::Cancel {
            name,
            request_id,
            endpoint,
            cluster,
        } => {
            let client = cluster.connect_client().await?;
            let request = client
                .build_request(
                    Method::POST,
                    &format!("/v1/functions/{name}/messages/cancellations"),
                )
                .json(&CancellationRequest {
                    request_id,
                    endpoint,
                });
            client.send_request(request).await?;
            print_line!("The message is cancelled");
        }
    }
    Ok(())
}

async fn fetch_messages(
    client: &GatewayClient,
    name: &FunctionName,
    state: Option<&str>,
) -> Result<Vec<MessageStatus>> {
    let path = format!("/v1/functions/{name}/messages");
    let statuses = client.fetch_pages(MESSAGE_PAGE_SIZE, |last: Option<&MessageStatus>| {
        let after = last.map(|status| &*status.request_id);
        append_query(&path, &[("state", state), ("after", after)])
    });
    statuses.await
}

fn print_messages(statuses: Vec<MessageStatus>) {
    let rows = statuses.into_iter().map(|status| {
        [
            Some(status.request_id),
            Some(status.state.to_string()),
            status.due_at_unix_ms.map(format_time),
            Some(status.failure_count.to_string()),
            status.last_error,
            status.dead_letter_cause,
            status.endpoint,
        ]
        .map(|cell| cell.unwrap_or_else(|| "-".to_owned()))
    });
    print_table(
        [
            "ID",
            "STATE",
            "DUE",
            "FAILURES",
            "LAST ERROR",
            "CAUSE",
            "ENDPOINT",
        ],
        rows,
    );
}
