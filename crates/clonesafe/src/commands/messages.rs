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
        /// The function that receives the messages
        name: FunctionName,
        /// List only the messages in this state
        #[arg(long, value_parser = ["pending", "dead"])]
        state: Option<String>,
        #[command(flatten)]
        options: OutputOptions,
    },
    /// Make dead letters pending again, with new retries and a new age
    Redrive {
        /// The function that receives the messages
        name: FunctionName,
        /// The dead letter's request ID
        #[arg(value_name = "ID", required_unless_present = "all")]
        request_id: Option<String>,
        /// Redrive every dead letter of the function
        #[arg(long, conflicts_with = "request_id")]
        all: bool,
        #[command(flatten)]
        options: OutputOptions,
    },
    /// Deliver a function's messages again after a restore from a backup
    Resume {
        /// The function that receives the messages
        name: FunctionName,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// Remove a message, so that its invocation cannot commit
    Cancel {
        /// The function that receives the message
        name: FunctionName,
        /// The message's request ID
        #[arg(value_name = "ID")]
        request_id: String,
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
            options,
        } => {
            let client = options.cluster.connect_client().await?;
            let request = client
                .build_long_request(
                    Method::POST,
                    &format!("/v1/functions/{name}/messages/redrives"),
                )
                .json(&RedriveRequest { request_id, all });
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
                .send_confirmed_change(client.build_request(Method::POST, &path))
                .await?;
            print_line!("The messages of {name} are not suspended");
        }
        Command::Cancel {
            name,
            request_id,
            cluster,
        } => {
            let client = cluster.connect_client().await?;
            let request = client
                .build_request(
                    Method::POST,
                    &format!("/v1/functions/{name}/messages/cancellations"),
                )
                .json(&CancellationRequest { request_id });
            client.send_confirmed_change(request).await?;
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
    let mut statuses = Vec::<MessageStatus>::new();
    loop {
        let after = statuses.last().map(|status| &*status.request_id);
        let path = append_query(
            &format!("/v1/functions/{name}/messages"),
            &[("state", state), ("after", after)],
        );
        let page: Vec<_> = client
            .fetch_document(client.build_request(Method::GET, &path))
            .await?;
        let is_last = page.len() < MESSAGE_PAGE_SIZE;
        statuses.extend::<Vec<MessageStatus>>(page);
        if is_last {
            return Ok(statuses);
        }
    }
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
        ]
        .map(|cell| cell.unwrap_or_else(|| "-".to_owned()))
    });
    print_table(
        ["ID", "STATE", "DUE", "FAILURES", "LAST ERROR", "CAUSE"],
        rows,
    );
}
