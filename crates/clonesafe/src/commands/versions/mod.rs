//! The commands that list and change functions and their versions.

mod text;

use anyhow::{Context, Result};
use clonesafe_package::FunctionName;
use clonesafe_protocol::rpc::FunctionTraffic;
use clonesafe_protocol::versions::{RevocationRequest, TrafficRequest};
use reqwest::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::text::{print_functions, print_revocation, print_versions};
use super::deploy::events::follow_rollout;
use super::deploy::observation::ObservationOptions;
use super::deploy::progress::ProgressReporter;
use crate::client::OutputOptions;
use crate::output::{print_json, print_line};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the functions and where their traffic goes
    Functions(OutputOptions),
    /// List a function's versions
    Versions(Function),
    /// Give a published version a share of the traffic
    Canary {
        #[command(flatten)]
        function: Function,
        #[arg(help_heading = None)]
        version: u32,
        /// Above 0 and below 100
        #[arg(value_parser = parse_percent, help_heading = None)]
        percent: f64,
        #[command(flatten)]
        observation: ObservationOptions,
    },
    /// Give a published version all of the traffic
    Promote {
        #[command(flatten)]
        function: Function,
        /// [default: the canary]
        #[arg(help_heading = None)]
        version: Option<u32>,
    },
    /// End the canary or, without one, return to the previous version
    Rollback {
        /// Return to this version
        #[arg(long, value_name = "VERSION")]
        to: Option<u32>,
        #[command(flatten)]
        function: Function,
    },
    /// Fence a compromised version's workers and purge its image, permanently
    Revoke {
        #[command(flatten)]
        function: Function,
        #[arg(help_heading = None)]
        version: u32,
    },
    /// Refuse a function's new requests; committed ones still replay
    Pause(Function),
    /// Serve a paused function's requests again
    Unpause(Function),
    /// Delete a function and its versions; its ledger entries and request IDs stay
    Delete(Function),
}

#[derive(clap::Args)]
pub struct Function {
    /// The function's name
    name: FunctionName,
    #[command(flatten)]
    options: OutputOptions,
}

pub fn parse_percent(text: &str) -> Result<f64, &'static str> {
    let percent = text.trim().trim_end_matches('%').parse().ok();
    let percent = percent.filter(|percent| *percent > 0.0 && *percent < 100.0);
    percent.ok_or("expected a number above 0 and below 100")
}

pub async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Functions(options) => {
            let print = |functions: Vec<_>| print_functions(&functions);
            options.call_gateway(Method::GET, "", None, print).await
        }
        Command::Versions(function) => {
            let path = function.format_path("/versions");
            (function.options)
                .call_gateway(Method::GET, &path, None, print_versions)
                .await
        }
        Command::Canary {
            function,
            version,
            percent,
            observation,
        } => {
            let observe = observation.create_rule()?;
            function
                .change_traffic(TrafficRequest::Canary {
                    version,
                    percent,
                    observe,
                })
                .await
        }
        Command::Promote { function, version } => {
            function
                .change_traffic(TrafficRequest::Promote { version })
                .await
        }
        Command::Rollback { function, to } => {
            function
                .change_traffic(TrafficRequest::Rollback { version: to })
                .await
        }
        Command::Revoke { function, version } => {
            let body = Some(RevocationRequest { version });
            let print = |revocation| print_revocation(&function.name, revocation);
            let path = function.format_path("/revocations");
            let call = function
                .options
                .call_gateway(Method::POST, &path, body, print);
            call.await
                .context("the version's workers may not be fenced yet")
        }
        Command::Pause(function) => {
            let name = &function.name;
            let message = format!(
                "Paused {name}; new requests get HTTP 429 until `clonesafe unpause {name}`"
            );
            function.change_state(Method::PUT, "/pause", message).await
        }
        Command::Unpause(function) => {
            let message = format!("Unpaused {}", function.name);
            function
                .change_state(Method::DELETE, "/pause", message)
                .await
        }
        Command::Delete(function) => {
            let name = &function.name;
            let message = format!("Deleted {name}; its ledger entries and request IDs stay");
            function.change_state(Method::DELETE, "", message).await
        }
    }
}

impl OutputOptions {
    /// Calls the route at `path` below `/v1/functions`, and prints the response.
    async fn call_gateway<Document: Serialize + DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Option<RevocationRequest>,
        print_text: impl FnOnce(Document),
    ) -> Result<()> {
        let client = self.cluster.connect_client().await?;
        let mut request = client.build_request(method, &format!("/v1/functions{path}"));
        if let Some(body) = body {
            request = request.json(&body);
        }
        let document = client.fetch_document(request).await?;
        if self.json {
            return print_json(&document);
        }
        print_text(document);
        Ok(())
    }
}

impl Function {
    /// Returns the path of the function's `resource`, below `/v1/functions`.
    fn format_path(&self, resource: &str) -> String {
        format!("/{}{resource}", self.name)
    }

    async fn change_state(&self, method: Method, resource: &str, message: String) -> Result<()> {
        let print_message = |_: FunctionTraffic| print_line!("{message}");
        self.options
            .call_gateway(method, &self.format_path(resource), None, print_message)
            .await
    }

    async fn change_traffic(&self, body: TrafficRequest) -> Result<()> {
        let client = self.options.cluster.connect_client().await?;
        let name = &self.name;
        let path = format!("/v1/functions/{name}/traffic");
        let request = client.build_long_request(Method::POST, &path).json(&body);
        let rollout =
            follow_rollout(&client, request, name.to_string(), &ProgressReporter::new()).await?;
        let version = rollout.version;
        let description = match body {
            TrafficRequest::Rollback { .. } => format!("Rolled {name} back to version {version}"),
            TrafficRequest::Promote { .. } => format!("Promoted version {version} of {name}"),
            TrafficRequest::Canary { .. } => format!("Version {version} is the canary of {name}"),
        };
        rollout.report_result(&description, &self.options).await
    }
}
