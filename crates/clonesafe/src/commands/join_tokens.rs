//! `clonesafe join-tokens`

use std::time::Duration;

use anyhow::Result;
use clonesafe_protocol::api::{JoinTokenRequest, JoinTokenStatus, NewJoinToken};
use reqwest::Method;

use crate::client::{CellOption, ClusterOptions, GatewayClient, OutputOptions};
use crate::output::{format_time, print_cell_table, print_json, print_line};
use crate::standard_error::print_diagnostic;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a new token, with which any number of hosts can join
    Create {
        /// How long the token admits hosts, at most 365d. Hosts that have joined do not need it
        #[arg(long, value_name = "DURATION", default_value = "24h")]
        #[arg(value_parser = humantime::parse_duration)]
        lifetime: Duration,
        #[command(flatten)]
        cell: CellOption,
        #[command(flatten)]
        options: OutputOptions,
    },
    /// List the tokens that have not expired, without their secrets
    List {
        #[command(flatten)]
        cell: CellOption,
        #[command(flatten)]
        options: OutputOptions,
    },
    /// Stop a token from admitting hosts. Those that have joined are not affected
    Revoke {
        token_id: String,
        #[command(flatten)]
        cell: CellOption,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
}

pub async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Create {
            lifetime,
            cell,
            options,
        } => create_token(lifetime, cell, options).await,
        Command::List { cell, options } => list_tokens(cell, options).await,
        Command::Revoke {
            token_id,
            cell,
            cluster,
        } => {
            anyhow::ensure!(
                token_id.len() == 12 && token_id.bytes().all(|byte| byte.is_ascii_hexdigit()),
                "a token ID has 12 hexadecimal digits; `clonesafe join-tokens list` prints them"
            );
            let client = cluster.connect_client().await?;
            let path = format!("/v1/join-tokens/{token_id}");
            let request = client.build_request(Method::DELETE, &path);
            // The list omits expired tokens, which admit no host either.
            let is_revoked = async || {
                let tokens = fetch_tokens(&client, cell).await?;
                let is_valid = |token: &JoinTokenStatus| {
                    token.token_id.eq_ignore_ascii_case(&token_id) && !token.is_revoked
                };
                Ok(!tokens.iter().any(is_valid))
            };
            client.send_change(request, is_revoked).await?;
            print_line!("Revoked join token {token_id}");
            Ok(())
        }
    }
}

async fn create_token(lifetime: Duration, cell: CellOption, options: OutputOptions) -> Result<()> {
    let client = options.cluster.connect_client().await?;
    let request = client.build_request(Method::POST, "/v1/join-tokens");
    let request = request.query(&cell).json(&JoinTokenRequest {
        lifetime_seconds: lifetime.as_secs(),
    });
    let token: NewJoinToken = client.fetch_document(request).await?;
    if options.json {
        return print_json(&token);
    }
    print_line!("{}", token.token);
    print_diagnostic!(
        "Token {} expires at {}. Save it in a file on each host, and run there:\n  \
         clonesafe host --join {} --join-token-file FILE",
        token.token_id,
        format_time(token.expires_at_unix_ms),
        token.join_addresses.join(",")
    );
    Ok(())
}

async fn fetch_tokens(client: &GatewayClient, cell: CellOption) -> Result<Vec<JoinTokenStatus>> {
    let request = client.build_request(Method::GET, "/v1/join-tokens");
    client.fetch_document(request.query(&cell)).await
}

async fn list_tokens(cell: CellOption, options: OutputOptions) -> Result<()> {
    let tokens = fetch_tokens(&options.cluster.connect_client().await?, cell).await?;
    if options.json {
        return print_json(&tokens);
    }
    let format_row = |token: JoinTokenStatus| {
        (
            token.cell,
            [
                token.token_id,
                if token.is_revoked { "revoked" } else { "valid" }.to_owned(),
                format_time(token.expires_at_unix_ms),
                token.host_count.to_string(),
                token.authority_version.to_string(),
            ],
        )
    };
    let headers = ["ID", "STATE", "EXPIRES", "HOSTS", "AUTHORITY"];
    print_cell_table(headers, tokens.into_iter().map(format_row));
    Ok(())
}
