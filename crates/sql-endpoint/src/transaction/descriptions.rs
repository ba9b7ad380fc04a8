//! Shares the descriptions of statements among a function's workers.
//!
//! A driver that prepares a statement on its first use does so in every resumed worker, and would
//! hold a backend for one more round trip. A shared description is only a proposal: the transaction's
//! next request describes the statement too, and a difference aborts the execution.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use clonesafe_faults::is_injected;
use clonesafe_protocol::rpc::{SqlResponse, SqlStatement};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Transaction, format_savepoint};
use crate::error::GuestError;
use crate::settings::Settings;

/// Limits the hosts on which a migration aborts an execution to those that have just run the statement.
const LIFETIME: Duration = Duration::from_secs(1);
const MAX_ENTRY_COUNT: usize = 256;
const MAX_ENTRY_BYTES: usize = 32 * 1024;
/// Bounds the commands that a guest can queue.
const MAX_UNVERIFIED_COUNT: usize = 16;

/// Everything but the schema on which a description depends, before the transaction's first block.
#[derive(PartialEq, Eq, Hash)]
struct DescriptionKey {
    function_name: String,
    settings_text: Vec<u8>,
    text: Vec<u8>,
    parameter_types: Vec<u32>,
}

/// The server's messages, and when it last sent them.
#[derive(Default)]
pub(crate) struct Descriptions(Mutex<HashMap<DescriptionKey, (Bytes, Instant)>>);

impl Descriptions {
    fn find_description(&self, key: &DescriptionKey) -> Option<Bytes> {
        let entries = self.0.lock();
        let (messages, time) = entries.get(key)?;
        (time.elapsed() < LIFETIME).then(|| messages.clone())
    }

    fn store_description(&self, key: DescriptionKey, messages: &[u8]) {
        let mut entries = self.0.lock();
        if entries.len() >= MAX_ENTRY_COUNT {
            entries.retain(|_, (_, time)| time.elapsed() < LIFETIME);
        }
        let key_bytes =
            key.settings_text.len() + key.text.len() + size_of_val(&key.parameter_types[..]);
        if entries.len() < MAX_ENTRY_COUNT && key_bytes + messages.len() <= MAX_ENTRY_BYTES {
            entries.insert(key, (Bytes::copy_from_slice(messages), Instant::now()));
        }
    }
}

/// A shared description that the guest has received.
pub(super) struct UnverifiedDescription {
    /// The index of the pending command whose output must equal `messages`.
    command_index: usize,
    key: DescriptionKey,
    messages: Bytes,
}

impl Transaction {
    /// As [`Self::run_isolated`], but it may answer a Describe message with a shared description.
    pub(crate) async fn describe_or_run_isolated(
        &mut self,
        settings: &Settings,
        statements: Vec<SqlStatement>,
    ) -> Result<SqlResponse, GuestError> {
        let Some(key) = self.create_description_key(settings, &statements) else {
            return self.run_isolated(settings, statements).await;
        };
        let Some(messages) = self.remote.client.descriptions.find_description(&key) else {
            let response = self.run_isolated(settings, statements).await?;
            (self.remote.client.descriptions).store_description(key, &response.outputs.concat());
            return Ok(response);
        };
        self.check_failure()?;
        self.queue_command(format_savepoint(0));
        self.pending_commands
            .extend(self.list_setting_commands(settings));
        self.unverified_descriptions.push(UnverifiedDescription {
            command_index: self.pending_commands.len(),
            key,
            messages: messages.clone(),
        });
        self.pending_commands.extend(statements);
        self.queue_rollback(0);
        self.queue_release(0);
        Ok(SqlResponse {
            outputs: vec![messages],
            ..SqlResponse::default()
        })
    }

    fn create_description_key(
        &self,
        settings: &Settings,
        statements: &[SqlStatement],
    ) -> Option<DescriptionKey> {
        let [statement] = statements else { return None };
        let is_shareable = statement.binding.is_empty()
            && statement.text.len() <= MAX_ENTRY_BYTES
            && self.remote.begin.request_id.is_some()
            && self.last_owner_id.is_none()
            && self.unverified_descriptions.len() < MAX_UNVERIFIED_COUNT;
        is_shareable.then(|| DescriptionKey {
            function_name: self.remote.function_name.clone(),
            settings_text: settings
                .create_assignment(None)
                .unwrap_or_default()
                .text
                .to_vec(),
            text: statement.text.to_vec(),
            parameter_types: statement.parameter_types.clone(),
        })
    }

    /// Compares the shared descriptions with the `outputs` of the pending commands.
    pub(super) fn verify_descriptions(&mut self, outputs: &[Bytes]) -> Result<(), GuestError> {
        for shared in std::mem::take(&mut self.unverified_descriptions) {
            let descriptions = &self.remote.client.descriptions;
            if outputs.get(shared.command_index) != Some(&shared.messages)
                && !is_injected("trust_shared_descriptions")
            {
                (descriptions.0.lock())
                    .retain(|key, _| key.function_name != shared.key.function_name);
                return Err(self.fail_invocation(
                    "a migration has changed the description of a statement",
                    false,
                ));
            }
            descriptions.store_description(shared.key, &shared.messages);
        }
        Ok(())
    }
}
