//! The options that put the image store in an S3 bucket.

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::Result;
use clonesafe_gateway::S3Location;

#[derive(Clone, clap::Args)]
pub struct S3Options {
    /// Store images in this S3 bucket: https://HOST[:PORT]/BUCKET[/PREFIX]
    #[arg(long, value_name = "URL", requires = "store_s3_credentials")]
    store_s3_url: Option<String>,
    /// A TOML file with the bucket's access_key_id, secret_access_key and optional session_token,
    /// which is read again for each request
    #[arg(long, value_name = "FILE", requires = "store_s3_url")]
    store_s3_credentials: Option<PathBuf>,
    /// The bucket's region
    #[arg(long, value_name = "REGION", default_value = "us-east-1")]
    store_s3_region: String,
}

impl S3Options {
    /// Returns `None` if the options name no bucket.
    pub fn load_location(&self) -> Result<Option<S3Location>> {
        let (Some(url), Some(path)) = (&self.store_s3_url, &self.store_s3_credentials) else {
            return Ok(None);
        };
        Ok(Some(S3Location::new(url, &self.store_s3_region, path)?))
    }

    /// Returns the arguments that parse to these options, or `None` if they name no bucket.
    pub fn format_arguments(&self) -> Result<Option<[OsString; 4]>> {
        self.load_location()?;
        let (Some(url), Some(path)) = (&self.store_s3_url, &self.store_s3_credentials) else {
            return Ok(None);
        };
        Ok(Some([
            format!("--store-s3-url={url}").into(),
            format!("--store-s3-region={}", self.store_s3_region).into(),
            "--store-s3-credentials".into(),
            std::path::absolute(path)?.into(),
        ]))
    }
}
