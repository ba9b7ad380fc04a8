//! `clonesafe erase`

use anyhow::Result;
use clonesafe_package::FunctionName;
use reqwest::Method;

use super::request::fetch_report;
use crate::client::ClusterOptions;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// The function, which may have been deleted
    name: FunctionName,
    /// The Idempotency-Key, or the Clonesafe-Request-Id of the response
    request_id: String,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let Arguments {
        name,
        request_id,
        cluster,
    } = arguments;
    let client = cluster.connect_client().await?;
    let request = client.build_request(Method::DELETE, &format!("/v1/functions/{name}/response"));
    let is_erased = async || {
        let report = fetch_report(&client, &name.to_string(), &request_id).await?;
        Ok(report.commit.is_none_or(|commit| commit.is_response_erased))
    };
    client
        .send_change(request.query(&[("id", &request_id)]), is_erased)
        .await?;
    print_line!("Erased the response of request {request_id} to {name}; a retry gets status 410");
    Ok(())
}
