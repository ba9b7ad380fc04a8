//! Shares the descriptions of statements among a version's workers.
//!
//! A driver that prepares a statement on its first use does so in every resumed worker. That would
//! begin a transaction, and so keep the invocation out of a batch. A worker that gets a shared
//! description is in the same state as one that prepared the statement a moment earlier.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use clonesafe_protocol::rpc::SqlStatement;
use tokio::time::Instant;

use crate::settings::Settings;

const LIFETIME: Duration = Duration::from_secs(1);
const MAX_ENTRY_COUNT: usize = 64;
const MAX_PART_BYTES: usize = 16 * 1024;

/// Everything but the schema on which a description depends, before a transaction's first statement.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct DescriptionKey {
    /// The settings' statements, and then the described one.
    texts: Vec<Vec<u8>>,
    parameter_types: Vec<u32>,
}

impl DescriptionKey {
    /// Returns `None` unless `statement` is small, and asks only for its description.
    pub(super) fn new(statement: &SqlStatement, settings: &Settings) -> Option<Self> {
        if !statement.binding.is_empty() {
            return None;
        }
        let mut texts = settings.list_changes(&Settings::default());
        texts.push(statement.text.clone());
        let text_bytes: usize = texts.iter().map(Bytes::len).sum();
        (text_bytes + size_of_val(&statement.parameter_types[..]) <= MAX_PART_BYTES).then(|| Self {
            texts: texts.iter().map(|text| text.to_vec()).collect(),
            parameter_types: statement.parameter_types.clone(),
        })
    }
}

/// Each description has its expiry time.
#[derive(Default)]
pub(super) struct Descriptions(HashMap<DescriptionKey, (Bytes, Instant)>);

impl Descriptions {
    pub(super) fn find_description(&self, key: &DescriptionKey) -> Option<Bytes> {
        let (messages, expiry_time) = self.0.get(key)?;
        (Instant::now() < *expiry_time).then(|| messages.clone())
    }

    pub(super) fn add_description(&mut self, key: DescriptionKey, messages: &[u8]) {
        let now = Instant::now();
        self.0.retain(|_, (_, expiry_time)| now < *expiry_time);
        if self.0.len() < MAX_ENTRY_COUNT && messages.len() <= MAX_PART_BYTES {
            self.0
                .insert(key, (Bytes::copy_from_slice(messages), now + LIFETIME));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::budget::Budget;
    use crate::image_sessions::{SavedBytes, SavedSetting};
    use crate::settings::Scope;

    fn create_key(parameter_type: u32, schema: &str) -> DescriptionKey {
        let setting = SavedSetting {
            scope: Scope::Session,
            name: "search_path".to_owned(),
            text: SavedBytes(format!("SET search_path = {schema}").into()),
        };
        let statement = SqlStatement {
            text: "INSERT INTO items VALUES ($1)".into(),
            parameter_types: vec![parameter_type],
            ..SqlStatement::default()
        };
        let settings = Settings::from_saved(&[setting], &Budget::new());
        DescriptionKey::new(&statement, &settings.ok().unwrap()).unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn description_is_shared_briefly_and_only_with_equal_statements() {
        let mut descriptions = Descriptions::default();
        (0..100).for_each(|oid| descriptions.add_description(create_key(oid, "a"), b"first"));
        for (oid, schema, is_found) in [(0, "a", true), (0, "b", false), (99, "a", false)] {
            let description = descriptions.find_description(&create_key(oid, schema));
            assert_eq!(description.is_some(), is_found, "{oid} in {schema}");
        }
        tokio::time::advance(LIFETIME).await;
        assert_eq!(descriptions.find_description(&create_key(0, "a")), None);
        descriptions.add_description(create_key(99, "a"), b"second");
        assert_eq!(
            descriptions.find_description(&create_key(99, "a")).unwrap(),
            "second"
        );
    }
}
