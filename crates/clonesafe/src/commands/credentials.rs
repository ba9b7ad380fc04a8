//! `clonesafe credentials`

use std::time::Duration;

use anyhow::{Result, ensure};
use clonesafe_protocol::access::{
    CallerRequest, CredentialRequest, CredentialStatus, NewCredential, Scope,
};
use clonesafe_protocol::api::ErrorBody;
use clonesafe_protocol::identifiers::is_valid_function_name;
use clonesafe_protocol::time::get_unix_time_ms;
use reqwest::{Method, StatusCode};

use crate::client::{ClusterOptions, GatewayClient, OutputOptions, read_error_response};
use crate::output::{format_time, print_json, print_line, print_table};
use crate::standard_error::print_diagnostic;

const PATH: &str = "/v1/credentials";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a new credential, as a bearer token and as an AWS key pair
    Create(CreateArguments),
    /// List the credentials, without their secrets
    List(OutputOptions),
    /// Change whose stored responses a credential gets
    SetCaller {
        name: String,
        caller: String,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// Make every gateway refuse a credential
    Revoke {
        name: String,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
}

#[derive(clap::Args)]
#[group(skip)]
pub struct CreateArguments {
    /// The principal in the event log
    name: String,
    /// invoke, read-only, ledger, deploy or admin; repeatable
    #[arg(
        long = "scope",
        value_name = "SCOPE",
        value_delimiter = ',',
        required = true
    )]
    scopes: Vec<Scope>,
    /// A function that the scopes apply to; repeatable
    #[arg(long = "function", value_name = "NAME", value_delimiter = ',')]
    #[arg(required_unless_present = "all_functions")]
    functions: Option<Vec<String>>,
    /// Apply the scopes to every function, and to the cluster itself
    #[arg(long, conflicts_with = "functions")]
    all_functions: bool,
    /// The owner of the stored responses; keep it when you rotate a credential [default: NAME]
    #[arg(long)]
    caller: Option<String>,
    /// Accept any AWS SDK's invocation ID as a request ID; only for clients that are never
    /// restored from a snapshot or forked
    #[arg(long)]
    trust_invocation_ids: bool,
    /// At most 730d
    #[arg(long, value_name = "DURATION", default_value = "90d")]
    #[arg(value_parser = humantime::parse_duration)]
    lifetime: Duration,
    #[command(flatten)]
    options: OutputOptions,
}

pub async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Create(arguments) => create_credential(arguments).await,
        Command::List(options) => list_credentials(options).await,
        Command::SetCaller {
            name,
            caller,
            cluster,
        } => set_caller(&name, caller, cluster).await,
        Command::Revoke { name, cluster } => {
            check_name(&name)?;
            let client = cluster.connect_client().await?;
            let mut credentials = fetch_credentials(&client).await?;
            credentials.retain(|status| status.name == name);
            let request = client.build_request(Method::DELETE, &format!("{PATH}/{name}"));
            let is_revoked = async || are_revoked(&client, &credentials).await;
            client.send_change(request, is_revoked).await?;
            print_line!("Revoked credential {name}");
            Ok(())
        }
    }
}

fn check_name(name: &str) -> Result<()> {
    ensure!(
        is_valid_function_name(name),
        "expected a credential's name; `clonesafe credentials list` prints them"
    );
    Ok(())
}

async fn set_caller(name: &str, caller: String, cluster: ClusterOptions) -> Result<()> {
    check_name(name)?;
    let client = cluster.connect_client().await?;
    let body = CallerRequest { caller };
    let request = client.build_request(Method::PUT, &format!("{PATH}/{name}/caller"));
    let has_caller = |status: &CredentialStatus| {
        status.name == name && status.caller.as_ref() == Some(&body.caller)
    };
    let is_applied = async || Ok(fetch_credentials(&client).await?.iter().any(has_caller));
    client.send_change(request.json(&body), is_applied).await?;
    print_line!("Credential {name} has the caller {}", body.caller);
    Ok(())
}

async fn fetch_credentials(client: &GatewayClient) -> Result<Vec<CredentialStatus>> {
    let request = client.build_request(Method::GET, PATH);
    client.fetch_document(request).await
}

/// Compares access key IDs, because a new credential can take a revoked one's name at once.
async fn are_revoked(client: &GatewayClient, targets: &[CredentialStatus]) -> Result<bool> {
    let is_target = |key_id: &str| targets.iter().any(|status| status.access_key_id == key_id);
    // A credential that has revoked itself cannot read the list.
    if (client.api_token.split_once('.')).is_some_and(|(key_id, _)| is_target(key_id)) {
        let response = client
            .fetch_response(client.build_request(Method::GET, PATH))
            .await?;
        return match response.status() {
            StatusCode::UNAUTHORIZED => Ok(response.json::<ErrorBody>().await.is_ok()),
            status if status.is_success() => Ok(false),
            _ => Err(read_error_response(response).await),
        };
    }
    let is_valid =
        |status: &CredentialStatus| is_target(&status.access_key_id) && !status.is_revoked;
    Ok(!targets.is_empty() && !fetch_credentials(client).await?.iter().any(is_valid))
}

async fn create_credential(arguments: CreateArguments) -> Result<()> {
    let client = arguments.options.cluster.connect_client().await?;
    let request = client
        .build_request(Method::POST, PATH)
        .json(&CredentialRequest {
            name: arguments.name,
            scopes: arguments.scopes,
            functions: arguments.functions,
            lifetime_seconds: arguments.lifetime.as_secs(),
            caller: arguments.caller,
            trusts_invocation_ids: arguments.trust_invocation_ids,
        });
    let credential: NewCredential = client.fetch_document(request).await?;
    if arguments.options.json {
        return print_json(&credential);
    }
    print_line!("CLONESAFE_API_TOKEN={}", credential.token);
    print_line!("AWS_ACCESS_KEY_ID={}", credential.status.access_key_id);
    print_line!("AWS_SECRET_ACCESS_KEY={}", credential.secret_access_key);
    print_diagnostic!(
        "Credential {} expires at {}. Save it now: no command shows its secret again.",
        credential.status.name,
        format_time(credential.status.expires_at_unix_ms)
    );
    Ok(())
}

async fn list_credentials(options: OutputOptions) -> Result<()> {
    let credentials = fetch_credentials(&options.cluster.connect_client().await?).await?;
    if options.json {
        return print_json(&credentials);
    }
    let format_row = |status: CredentialStatus| {
        let state = match status.is_revoked {
            true => "revoked",
            false if status.expires_at_unix_ms <= get_unix_time_ms() => "expired",
            false => "valid",
        };
        [
            status.name,
            status.access_key_id,
            state.to_owned(),
            format_time(status.expires_at_unix_ms),
            Vec::from_iter(status.scopes.iter().map(Scope::to_string)).join(","),
            status
                .functions
                .map_or("*".to_owned(), |names| names.join(",")),
            status.caller.unwrap_or("-".to_owned()),
        ]
    };
    let headers = [
        "NAME",
        "KEY ID",
        "STATE",
        "EXPIRES",
        "SCOPES",
        "FUNCTIONS",
        "CALLER",
    ];
    print_table(headers, credentials.into_iter().map(format_row));
    Ok(())
}
