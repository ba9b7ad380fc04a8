//! Calls of the clonesafe SDK from a process that it does not run.

use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use clonesafe_sdk::{Ledger, SdkError, get_credential, get_secret};
use lambda_runtime::Error;
use serde_json::{Value, json};

pub struct SdkCalls {
    image_token: String,
    polled_statuses: Receiver<u16>,
}

impl SdkCalls {
    /// Fills the SDK's pool and cache, and starts a thread whose call the checkpoint interrupts.
    pub fn start_polling() -> Result<Self, Error> {
        Ledger::connect(4)?;
        let (sender, polled_statuses) = mpsc::sync_channel(0);
        thread::spawn(move || {
            while let Ok(status) = fetch_secret_status() {
                let _ = sender.try_send(status);
                thread::sleep(Duration::from_millis(2));
            }
        });
        Ok(Self {
            image_token: get_credential()?.expose_secret().to_owned(),
            polled_statuses,
        })
    }

    pub fn call_host(&self) -> Result<Value, Error> {
        let has_image_token = get_credential()?.expose_secret() == self.image_token;
        let is_polling = self.polled_statuses.recv().is_ok();
        Ok(json!([fetch_secret_status()?, is_polling, has_image_token]))
    }
}

fn fetch_secret_status() -> Result<u16, SdkError> {
    match get_secret("UNLISTED") {
        Err(SdkError::Refused { status, .. }) => Ok(status),
        result => result.map(|_| 200),
    }
}
