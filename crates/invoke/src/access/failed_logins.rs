//! Counts failed logins in memory, and writes the counts to the event log at a bounded rate.

use std::convert::Infallible;
use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use clonesafe_database::Database;
use clonesafe_protocol::access::{Event, EventOutcome};
use humantime::format_rfc3339_millis;
use indexmap::IndexMap;
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::Credential;

const WRITE_INTERVAL: Duration = Duration::from_secs(1);
/// A gateway writes a burst of this many events, and then one for each `EVENT_PERIOD`.
const BURST_EVENT_COUNT: u32 = 256;
const EVENT_PERIOD: Duration = Duration::from_secs(20);
/// Beyond this many groups, failures are counted by credential and reason alone.
const MAX_ADDRESS_GROUP_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LoginFailure {
    Missing,
    Malformed,
    UnknownCredential,
    WrongSecret,
    ClockSkew,
    Expired,
    Revoked,
    InsufficientScope,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct GroupKey {
    /// The name and the access key ID of a stored credential, never text from the request.
    credential: Option<(String, String)>,
    reason: LoginFailure,
    address: Option<IpAddr>,
}

struct Group {
    count: u64,
    first_time: SystemTime,
    last_time: SystemTime,
}

/// The oldest group is first.
#[derive(Default)]
pub struct FailedLogins(Mutex<IndexMap<GroupKey, Group>>);

impl FailedLogins {
    pub fn count_failure(
        &self,
        credential: Option<&Credential>,
        reason: LoginFailure,
        address: IpAddr,
    ) {
        let status = credential.map(|credential| &credential.status);
        let mut key = GroupKey {
            credential: status.map(|status| (status.name.clone(), status.access_key_id.clone())),
            reason,
            address: Some(address),
        };
        let now = SystemTime::now();
        let mut groups = self.0.lock();
        if groups.len() >= MAX_ADDRESS_GROUP_COUNT && !groups.contains_key(&key) {
            key.address = None;
        }
        let group = groups.entry(key).or_insert(Group {
            count: 0,
            first_time: now,
            last_time: now,
        });
        group.count += 1;
        group.last_time = now;
    }

    pub async fn write_continuously(&self, database: &Database) -> Infallible {
        self.write_events(async |event| append_event(database, &event).await)
            .await
    }

    /// Writes every group, whatever the rate, for a gateway that stops.
    pub async fn write_remaining(&self, database: &Database) {
        while let Some(event) = self.take_event() {
            append_event(database, &event).await;
        }
    }

    async fn write_events<Write: Future<Output = ()>>(
        &self,
        write_event: impl Fn(Event) -> Write,
    ) -> Infallible {
        // The time at which the whole burst is available again.
        let mut refill_time = Instant::now();
        loop {
            sleep(WRITE_INTERVAL).await;
            while refill_time < Instant::now() + EVENT_PERIOD * BURST_EVENT_COUNT
                && let Some(event) = self.take_event()
            {
                write_event(event).await;
                refill_time = refill_time.max(Instant::now()) + EVENT_PERIOD;
            }
        }
    }

    fn take_event(&self) -> Option<Event> {
        let (key, group) = self.0.lock().shift_remove_index(0)?;
        let (principal, access_key_id) = key.credential.unzip();
        let format_time = |time| json!(format_rfc3339_millis(time).to_string());
        let details = [
            ("reason", json!(key.reason)),
            ("count", json!(group.count)),
            ("first_time", format_time(group.first_time)),
            ("last_time", format_time(group.last_time)),
        ];
        Some(Event {
            action: "login".to_owned(),
            outcome: EventOutcome::Failed,
            principal,
            access_key_id,
            address: key.address.map(|address| address.to_string()),
            request_event_id: None,
            details: (details
                .into_iter()
                .map(|(name, value)| (name.to_owned(), value)))
            .collect(),
        })
    }
}

/// Outlasts a database outage, during which later failures are counted in memory.
async fn append_event(database: &Database, event: &Event) {
    let call_id = fastrand::i64(..);
    while let Err(error) = database.append_event(call_id, event).await {
        tracing::warn!(%error, "cannot record failed logins");
        sleep(EVENT_PERIOD).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::access::CredentialDirectory;

    #[tokio::test(start_paused = true)]
    async fn flood_is_bounded_and_hides_no_failure() {
        let (logins, events) = (FailedLogins::default(), Mutex::new(Vec::new()));
        let credential = CredentialDirectory::new(b"token", 1).api_token;
        let flood_for_a_day = async {
            for index in 0..86_400_u32 {
                let address = IpAddr::from(index.to_be_bytes());
                logins.count_failure(None, LoginFailure::UnknownCredential, address);
                if index == 50_000 {
                    logins.count_failure(Some(&credential), LoginFailure::WrongSecret, address);
                }
                sleep(Duration::from_secs(1)).await;
            }
            sleep(Duration::from_secs(600)).await;
        };
        tokio::select! {
            () = flood_for_a_day => {}
            never = logins.write_events(async |event| events.lock().push(event)) => match never {},
        }
        let events = events.into_inner();
        assert!(events.len() < 4700, "{}", events.len());
        let counts = events
            .iter()
            .filter_map(|event| event.details["count"].as_u64());
        assert_eq!(counts.sum::<u64>(), 86_401);
        assert_eq!(
            events
                .iter()
                .filter(|event| event.principal.is_some())
                .count(),
            1
        );
    }
}
