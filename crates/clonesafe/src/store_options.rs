//! The options that put the image store in an S3 bucket.

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use clonesafe_gateway::S3Location;
use serde::Deserialize;

#[derive(clap::Args)]
pub struct S3Options {
    /// Store images in this S3 bucket: https://HOST[:PORT]/BUCKET[/PREFIX]
    #[arg(long, value_name = "URL", requires = "store_s3_credentials")]
    store_s3_url: Option<String>,
    /// A TOML file with the bucket's access_key_id and secret_access_key
    #[arg(long, value_name = "FILE", requires = "store_s3_url")]
    store_s3_credentials: Option<PathBuf>,
    /// The bucket's region
    #[arg(long, value_name = "REGION", default_value = "us-east-1")]
    store_s3_region: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Credentials {
    access_key_id: String,
    secret_access_key: String,
}

impl S3Options {
    /// Returns `None` if the options name no bucket.
    pub fn load_location(&self) -> Result<Option<S3Location>> {
        let (Some(url), Some(path)) = (&self.store_s3_url, &self.store_s3_credentials) else {
            return Ok(None);
        };
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read --store-s3-credentials {}", path.display()))?;
        // The parser's own message quotes the file.
        let credentials: Credentials = toml::from_str(&text).map_err(|_| {
            anyhow!(
                "{} must have exactly the lines access_key_id = \"...\" and secret_access_key = \"...\"",
                path.display()
            )
        })?;
        Ok(Some(S3Location {
            url: url.clone(),
            region: self.store_s3_region.clone(),
            access_key_id: credentials.access_key_id.trim().to_owned(),
            secret_access_key: credentials.secret_access_key.trim().to_owned(),
        }))
    }

    /// Returns the arguments that parse to these options, or `None` if they name no bucket.
    pub fn format_arguments(&self) -> Result<Option<[OsString; 4]>> {
        let (Some(location), Some(path)) = (self.load_location()?, &self.store_s3_credentials)
        else {
            return Ok(None);
        };
        Ok(Some([
            format!("--store-s3-url={}", location.url).into(),
            format!("--store-s3-region={}", location.region).into(),
            "--store-s3-credentials".into(),
            std::path::absolute(path)?.into(),
        ]))
    }
}
