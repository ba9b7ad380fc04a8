//! `clonesafe webhooks`

use anyhow::Result;
use clonesafe_package::FunctionName;
use clonesafe_protocol::webhooks::{
    ENDPOINT_PAGE_SIZE, WebhookEndpointChange, WebhookEndpointRequest, WebhookEndpointStatus,
};
use reqwest::{Method, RequestBuilder};

use crate::client::{GatewayClient, OutputOptions, append_query};
use crate::output::{print_json, print_line, print_table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create an endpoint and print its secret once, or change an endpoint and enable it
    Set {
        #[command(flatten)]
        arguments: EndpointArguments,
        /// The HTTPS URL that receives the webhooks
        #[arg(long)]
        url: String,
        /// Allow private and loopback addresses, and plain HTTP to those
        #[arg(long)]
        allow_private: bool,
    },
    /// List a function's endpoints, without their secrets
    List {
        /// The function that stages the webhooks
        name: FunctionName,
        /// List only this endpoint
        endpoint: Option<FunctionName>,
        #[command(flatten)]
        options: OutputOptions,
    },
    /// Print a new secret. The previous one also signs for 24 hours
    Rotate(EndpointArguments),
    /// Delete an endpoint. Its pending webhooks become dead letters
    Delete(EndpointArguments),
}

#[derive(clap::Args)]
pub struct EndpointArguments {
    /// The function that stages the webhooks
    name: FunctionName,
    /// The name that the function passes to stage_webhook
    endpoint: FunctionName,
    #[command(flatten)]
    options: OutputOptions,
}

pub async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Set {
            arguments,
            url,
            allow_private,
        } => {
            let document = WebhookEndpointRequest { url, allow_private };
            change_endpoint(
                arguments,
                "is set and enabled, with the same secret",
                |client, path| client.build_request(Method::PUT, path).json(&document),
            )
            .await
        }
        Command::Rotate(arguments) => {
            change_endpoint(arguments, "was rotated and then deleted", |client, path| {
                client.build_request(Method::POST, &format!("{path}/rotations"))
            })
            .await
        }
        Command::Delete(arguments) => {
            change_endpoint(arguments, "is deleted", |client, path| {
                client.build_request(Method::DELETE, path)
            })
            .await
        }
        Command::List {
            name,
            endpoint,
            options,
        } => list_endpoints(name, endpoint.map(|name| name.to_string()), options).await,
    }
}

/// Prints a new secret alone, so that a script can capture it, and otherwise `summary`.
async fn change_endpoint(
    EndpointArguments {
        name,
        endpoint,
        options,
    }: EndpointArguments,
    summary: &str,
    build_request: impl FnOnce(&GatewayClient, &str) -> RequestBuilder,
) -> Result<()> {
    let client = options.cluster.connect_client().await?;
    let request = build_request(
        &client,
        &format!("/v1/functions/{name}/webhooks/{endpoint}"),
    );
    let change: WebhookEndpointChange = client.fetch_document(request).await?;
    match &change.secret {
        _ if options.json => print_json(&change)?,
        Some(secret) => print_line!("{secret}"),
        None => print_line!("Endpoint {endpoint} of {name} {summary}"),
    }
    Ok(())
}

async fn list_endpoints(
    name: FunctionName,
    endpoint_name: Option<String>,
    options: OutputOptions,
) -> Result<()> {
    let client = options.cluster.connect_client().await?;
    let path = format!("/v1/functions/{name}/webhooks");
    let statuses = client.fetch_pages(
        ENDPOINT_PAGE_SIZE,
        |last: Option<&WebhookEndpointStatus>| {
            let after = last.map(|status| &*status.endpoint);
            append_query(
                &path,
                &[("endpoint", endpoint_name.as_deref()), ("after", after)],
            )
        },
    );
    let statuses = statuses.await?;
    if options.json {
        return print_json(&statuses);
    }
    let rows = statuses.into_iter().map(|status| {
        [
            status.endpoint,
            if status.is_disabled {
                "disabled"
            } else {
                "enabled"
            }
            .to_owned(),
            status.secret_count.to_string(),
            if status.allow_private {
                "allowed"
            } else {
                "refused"
            }
            .to_owned(),
            status.url,
        ]
    });
    print_table(
        ["ENDPOINT", "STATE", "SECRETS", "PRIVATE ADDRESSES", "URL"],
        rows,
    );
    Ok(())
}
