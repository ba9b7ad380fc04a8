//! The settings and prepared statements of the connections that were idle at the checkpoint.
//!
//! They are part of the image, and hold no identity: each worker builds sessions of its own from
//! them. The endpoint has no TLS, and a cancel key works only within its worker.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use clonesafe_faults::is_injected;
use serde::{Deserialize, Deserializer, Serialize};
use tokio::sync::OnceCell;

use crate::budget::Budget;
use crate::error::GuestError;
use crate::invocation_boundary::ConnectionId;
use crate::parser::ParsedStatement;
use crate::portal::{PreparedStatement, Statements};
use crate::settings::{Scope, Settings};

/// One session for each replaced connection of an image, in the order of those connections.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ImageSessions(pub(crate) Arc<Vec<SavedSession>>);

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedSession {
    /// The driver has it as its cancel key.
    pub(crate) id: ConnectionId,
    settings: Vec<SavedSetting>,
    statements: Vec<SavedStatement>,
    /// This host has seen that a migration changed the result of one of `statements`. The driver
    /// in the image relies on the old result, so only a reset makes it prepare the statement again.
    #[serde(skip)]
    pub(crate) is_outdated: AtomicBool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedSetting {
    pub(crate) scope: Scope,
    pub(crate) name: String,
    pub(crate) value: String,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedStatement {
    pub(crate) name: SavedBytes,
    pub(crate) text: SavedBytes,
    pub(crate) declared_types: Vec<u32>,
    /// The messages with which the endpoint answered the driver's Describe.
    pub(crate) description: Option<SavedBytes>,
    pub(crate) portal_description: Option<SavedBytes>,
    /// `text` is parsed once for all workers.
    #[serde(skip)]
    pub(crate) parsed: OnceCell<ParsedStatement>,
}

/// Stored as hex, because the client's encoding need not be UTF-8.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedBytes(
    #[serde(serialize_with = "hex::serialize", deserialize_with = "decode_hex")] pub(crate) Bytes,
);

fn decode_hex<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    hex::deserialize::<D, Vec<u8>>(deserializer).map(Bytes::from)
}

impl SavedSession {
    pub(crate) fn new(id: ConnectionId, settings: &Settings, statements: &Statements) -> Self {
        let statements = statements.iter();
        Self {
            id,
            settings: settings.to_saved(),
            statements: statements
                .map(|(name, statement)| statement.to_saved(name))
                .collect(),
            is_outdated: AtomicBool::new(false),
        }
    }

    /// The result shares only immutable bytes with other workers, and counts toward `budget`.
    pub(crate) async fn restore_state(
        &self,
        budget: &Budget,
    ) -> Result<(Settings, Statements), GuestError> {
        if is_injected("skip_session_restore") {
            return Ok(Default::default());
        }
        let mut statements = Statements::with_capacity(self.statements.len());
        for saved in &self.statements {
            let statement = PreparedStatement::from_saved(saved, budget).await?;
            statements.insert(saved.name.0.clone(), statement);
        }
        Ok((Settings::from_saved(&self.settings, budget)?, statements))
    }
}

impl ImageSessions {
    /// Marks each session whose driver has a description of the statement with `text`.
    pub(crate) fn mark_outdated(&self, text: &[u8]) {
        let is_outdated = |saved: &SavedStatement| {
            (saved.description.is_some() || saved.portal_description.is_some())
                && saved.text.0 == text
        };
        for session in self.0.iter() {
            if session.statements.iter().any(is_outdated) && !is_injected("keep_outdated_session") {
                session.is_outdated.store(true, Ordering::Relaxed);
            }
        }
    }
}
