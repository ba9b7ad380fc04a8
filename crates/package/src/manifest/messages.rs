//! The `[messages]` table.

use clonesafe_protocol::rpc::MessageConfig;
use serde::Deserialize;

use super::fields::Timeout;

/// A table whose values are within their limits.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "Table")]
pub(super) struct Messages(Table);

#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [messages] table")]
struct Table {
    max_retries: Option<u32>,
    max_age: Option<Timeout>,
    max_concurrency: Option<u32>,
}

impl Messages {
    pub fn create_config(self, has_sql: bool) -> MessageConfig {
        let (table, default) = (self.0, MessageConfig::create_default(has_sql));
        MessageConfig {
            max_retries: table.max_retries.unwrap_or(default.max_retries),
            max_age_s: (table.max_age).map_or(default.max_age_s, |age| age.milliseconds / 1000),
            max_concurrency: table.max_concurrency.unwrap_or(default.max_concurrency),
        }
    }
}

impl TryFrom<Table> for Messages {
    type Error = &'static str;

    fn try_from(table: Table) -> Result<Self, Self::Error> {
        Self(table).create_config(false).check_limits()?;
        Ok(Self(table))
    }
}
