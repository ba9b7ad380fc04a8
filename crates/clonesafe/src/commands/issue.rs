//! `clonesafe issue`

use std::path::PathBuf;

use anyhow::Result;
use clonesafe_transport::{CertificateAuthority, Role};

use crate::secrets::ClusterSecrets;

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster's certificate authority, keys and API token; generated on first use
    #[arg(long, value_name = "DIR")]
    secrets_dir: PathBuf,
    /// gateway, host, lease or ledger
    #[arg(long)]
    role: Role,
    /// The node's name. For a host it is the host ID, which must be unique
    #[arg(long)]
    name: String,
    /// The directory to write, which becomes the node's --credentials-dir
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        secrets_dir,
        role,
        name,
        output_dir,
    } = arguments;
    let is_new_cluster = !CertificateAuthority::is_saved(&secrets_dir);
    let secrets = ClusterSecrets::open(&secrets_dir)?;
    if is_new_cluster {
        println!(
            "Generated a new cluster's secrets in {}",
            secrets_dir.display()
        );
    }
    secrets.issue(role, &name, &output_dir)?;
    println!(
        "Wrote the credentials of {name} to {}",
        output_dir.display()
    );
    Ok(())
}
