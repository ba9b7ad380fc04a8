//! `clonesafe keys`

use anyhow::Result;
use clonesafe_protocol::api::KeyStatus;
use reqwest::Method;

use crate::client::OutputOptions;
use crate::output::{format_time, print_json, print_table};
use crate::standard_error::print_diagnostic;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the current version of each key
    List(OutputOptions),
    /// Replace a key, and print the versions. Values made with earlier versions stay readable
    Rotate {
        #[arg(value_parser = ["credential", "fingerprint", "response", "image", "secret", "certificate", "root"])]
        key: String,
        #[command(flatten)]
        options: OutputOptions,
    },
}

pub async fn run_command(command: Command) -> Result<()> {
    let (Command::List(options) | Command::Rotate { options, .. }) = &command;
    let client = options.cluster.connect_client().await?;
    if let Command::Rotate { key, .. } = &command {
        let request = client.build_long_request(Method::POST, &format!("/v1/keys/{key}/rotations"));
        if key == "root" {
            client.send_change(request).await?;
        } else {
            client.fetch_document::<KeyStatus>(request).await?;
        }
        print_diagnostic!("Rotated the {key} key");
    }
    let request = client.build_request(Method::GET, "/v1/keys");
    let keys: Vec<KeyStatus> = client.fetch_document(request).await?;
    if options.json {
        return print_json(&keys);
    }
    let rows = keys.into_iter().map(|key| {
        let rotated_at = key
            .rotated_at_unix_ms
            .map_or("never".to_owned(), format_time);
        [key.name, key.version.to_string(), rotated_at]
    });
    print_table(["KEY", "VERSION", "ROTATED"], rows);
    Ok(())
}
