//! The `[messages]` table.

use clonesafe_protocol::rpc::MessageConfig;
use serde::Deserialize;

use super::fields::Timeout;

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "Table")]
pub(super) struct Messages(pub MessageConfig);

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [messages] table")]
struct Table {
    max_retries: Option<u32>,
    max_age: Option<Timeout>,
    max_concurrency: Option<u32>,
}

impl TryFrom<Table> for Messages {
    type Error = &'static str;

    fn try_from(table: Table) -> Result<Self, Self::Error> {
        let default = MessageConfig::DEFAULT;
        let config = MessageConfig {
            max_retries: table.max_retries.unwrap_or(default.max_retries),
            max_age_s: (table.max_age).map_or(default.max_age_s, |age| age.milliseconds / 1000),
            max_concurrency: table.max_concurrency.unwrap_or(default.max_concurrency),
        };
        config.check_limits().map(|()| Self(config))
    }
}
