//! The file with a bucket's credentials, which another program may renew.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use clonesafe_transport::RepeatFilter;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use parking_lot::Mutex;
use serde::Deserialize;

use super::BucketError;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FileContent {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
}

/// Reads the file for each request, and keeps the last valid content.
pub struct CredentialFile {
    path: PathBuf,
    last_credential: Mutex<Arc<AwsCredential>>,
    errors: Mutex<RepeatFilter<String>>,
}

impl CredentialFile {
    pub fn open(path: &Path) -> Result<Self, BucketError> {
        Ok(Self {
            last_credential: Mutex::new(parse_file(path, std::fs::read_to_string(path))?),
            path: path.to_owned(),
            errors: Mutex::default(),
        })
    }
}

impl std::fmt::Debug for CredentialFile {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.path.fmt(formatter)
    }
}

#[tonic::async_trait]
impl CredentialProvider for CredentialFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let result = parse_file(&self.path, tokio::fs::read_to_string(&self.path).await);
        let mut last_credential = self.last_credential.lock();
        let error = result.map(|credential| *last_credential = credential).err();
        if let Some(cause) = (self.errors.lock()).filter_error(error.map(|error| error.to_string()))
        {
            tracing::warn!(cause, "keeping the previous store credentials");
        }
        Ok(Arc::clone(&last_credential))
    }
}

fn parse_file(
    path: &Path,
    text: std::io::Result<String>,
) -> Result<Arc<AwsCredential>, BucketError> {
    let text = text.map_err(|error| BucketError::UnreadableCredentials {
        path: path.to_owned(),
        error,
    })?;
    // The parser's own message quotes the file.
    let create_error = || BucketError::InvalidCredentials(path.to_owned());
    let content: FileContent = toml::from_str(&text).map_err(|_| create_error())?;
    // These become header values.
    let trim_value = |value: String| {
        let is_valid = |value: &&str| !value.contains(char::is_control);
        Some(value.trim())
            .filter(is_valid)
            .map(str::to_owned)
            .ok_or_else(create_error)
    };
    Ok(Arc::new(AwsCredential {
        key_id: trim_value(content.access_key_id)?,
        secret_key: content.secret_access_key.trim().to_owned(),
        token: content.session_token.map(trim_value).transpose()?,
    }))
}
