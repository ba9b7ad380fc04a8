//! The file with a bucket's credentials, which another program may renew.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use clonesafe_transport::RepeatFilter;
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

pub(super) struct CredentialFile {
    path: PathBuf,
    last_credential: Mutex<Arc<AwsCredential>>,
    errors: Mutex<RepeatFilter<String>>,
}

impl CredentialFile {
    pub fn open_path(path: &Path) -> Result<Self, BucketError> {
        Ok(Self {
            last_credential: Mutex::new(parse_file(path, std::fs::read_to_string(path))?),
            path: path.to_owned(),
            errors: Mutex::default(),
        })
    }

    /// Returns the last valid content if the file is missing or incomplete, as during a renewal.
    pub async fn read_credential(&self) -> Arc<AwsCredential> {
        let result = parse_file(&self.path, tokio::fs::read_to_string(&self.path).await);
        let mut last_credential = self.last_credential.lock();
        let error = result.map(|credential| *last_credential = credential).err();
        let message = error.map(|error| error.to_string());
        if let Some(cause) = self.errors.lock().filter_error(message) {
            tracing::warn!(cause, "keeping the previous store credentials");
        }
        Arc::clone(&last_credential)
    }
}

impl std::fmt::Debug for CredentialFile {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.path.fmt(formatter)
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
    let parse_header_value = |value: String| match value.trim() {
        value if value.bytes().all(|byte| byte.is_ascii_graphic()) => Ok(value.to_owned()),
        _ => Err(create_error()),
    };
    let token = content.session_token.map(parse_header_value).transpose()?;
    Ok(Arc::new(AwsCredential {
        key_id: parse_header_value(content.access_key_id)?,
        secret_key: content.secret_access_key.trim().to_owned(),
        token: token.filter(|token| !token.is_empty()),
    }))
}
