//! What becomes of a message after an attempt: a retry, a dead letter or a deletion.

use std::time::{Duration, SystemTime};

use clonesafe_database::{Database, DatabaseError, parameters};
use clonesafe_faults::is_injected;
use clonesafe_protocol::rpc::{MessageConfig, RequestKey};
use serde::Deserialize;

use crate::store::{CALL_TIMEOUT, collect_column};
use crate::{Commit, Delivery};

/// The first and the longest delay after a function error, a crash or a timeout.
const FAILURE_DELAYS: [Duration; 2] = [Duration::from_mins(1), Duration::from_hours(1)];
/// The same after a refusal or an outage.
const REFUSAL_DELAYS: [Duration; 2] = [Duration::from_secs(1), Duration::from_mins(5)];
/// The example schedule of Standard Webhooks: ten attempts over about 76 hours.
const WEBHOOK_DELAYS_S: [u32; 9] = [5, 300, 1800, 7200, 18_000, 36_000, 50_400, 72_000, 86_400];
const MAX_ERROR_TYPE_BYTES: usize = 100;
/// Too few for a card number or an account number.
const MAX_ERROR_TYPE_DIGIT_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Progress {
    pub revision: u32,
    pub failure_count: u32,
    pub refusal_count: u32,
    /// Since the message was first due.
    pub age: Duration,
}

impl Progress {
    fn get_remaining_age(&self, config: MessageConfig) -> Duration {
        Duration::from_secs(config.max_age_s.into()).saturating_sub(self.age)
    }

    pub fn is_expired(&self, config: MessageConfig) -> bool {
        self.get_remaining_age(config).is_zero()
    }
}

pub(crate) enum WebhookOutcome {
    Delivered,
    /// With the error type.
    Failed(String),
    /// The endpoint has answered 410, to this attempt or to an earlier one.
    Disabled,
}

pub(crate) enum AttemptResult {
    Finished(Delivery),
    Webhook(WebhookOutcome),
    Expired,
    Corrupt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Retry(Duration),
    /// With its cause.
    DeadLetter(&'static str),
    Delete,
}

pub(crate) struct Settlement {
    key: RequestKey,
    progress: Progress,
    error_type: Option<String>,
    pub action: Action,
}

impl Settlement {
    /// Returns `None` if the message's own commit has deleted its row.
    pub fn decide_settlement(
        key: RequestKey,
        mut progress: Progress,
        config: MessageConfig,
        result: &AttemptResult,
    ) -> Option<Self> {
        // A message expires on time, instead of at the end of a longer delay.
        let remaining_age = progress.get_remaining_age(config);
        let schedule_retry = |delay: Duration| Action::Retry(delay.min(remaining_age));
        let mut error_type = None;
        let action = match result {
            AttemptResult::Finished(Delivery::Committed(
                Commit::Same { attempt_id } | Commit::Erased { attempt_id },
            )) => (*attempt_id != key.attempt_id).then_some(Action::Delete)?,
            AttemptResult::Webhook(WebhookOutcome::Delivered) => Action::Delete,
            AttemptResult::Webhook(WebhookOutcome::Disabled) => {
                Action::DeadLetter("target_disabled")
            }
            AttemptResult::Webhook(WebhookOutcome::Failed(failure_type)) => {
                error_type = Some(failure_type.clone());
                progress.refusal_count = 0;
                progress.failure_count += 1;
                compute_webhook_delay(progress.failure_count)
                    .map_or(Action::DeadLetter("retries_exhausted"), schedule_retry)
            }
            AttemptResult::Expired => Action::DeadLetter("max_age_exceeded"),
            AttemptResult::Corrupt => Action::DeadLetter("corrupt_payload"),
            AttemptResult::Finished(Delivery::Committed(_)) => {
                Action::DeadLetter("request_id_conflict")
            }
            AttemptResult::Finished(Delivery::TargetNotFound) => {
                Action::DeadLetter("target_not_found")
            }
            AttemptResult::Finished(Delivery::FunctionError(document)) => {
                error_type = Some(parse_error_type(document));
                progress.refusal_count = 0;
                progress.failure_count += 1;
                match progress.failure_count > config.max_retries {
                    true => Action::DeadLetter("retries_exhausted"),
                    false => schedule_retry(compute_delay(FAILURE_DELAYS, progress.failure_count)),
                }
            }
            AttemptResult::Finished(delivery @ (Delivery::Refused | Delivery::Unavailable)) => {
                error_type = Some(match delivery {
                    Delivery::Refused => "TooManyRequestsException".to_owned(),
                    _ => "ServiceUnavailableException".to_owned(),
                });
                progress.refusal_count += 1;
                schedule_retry(compute_delay(REFUSAL_DELAYS, progress.refusal_count))
            }
        };
        Some(Self {
            key,
            progress,
            error_type,
            action,
        })
    }
}

/// `attempt_count` is from 1.
fn compute_delay([first_delay, max_delay]: [Duration; 2], attempt_count: u32) -> Duration {
    match is_injected("short_message_delays") {
        true => Duration::from_millis(200),
        false => first_delay
            .saturating_mul(2_u32.saturating_pow(attempt_count - 1))
            .min(max_delay),
    }
}

/// Returns `None` after the last attempt. The jitter spreads the retries after an endpoint's outage.
fn compute_webhook_delay(failure_count: u32) -> Option<Duration> {
    let delay_s = *WEBHOOK_DELAYS_S.get(failure_count as usize - 1)?;
    let delay = Duration::from_secs_f64(f64::from(delay_s) * (0.9 + 0.2 * fastrand::f64()));
    Some(compute_delay([delay; 2], 1))
}

/// The result is stored without encryption, so text that is no type's name is left out.
fn parse_error_type(document: &[u8]) -> String {
    #[derive(Deserialize)]
    #[serde(rename_all = "camelCase")]
    struct Document<'a> {
        error_type: &'a str,
    }
    let is_type_name = |text: &&str| {
        (1..=MAX_ERROR_TYPE_BYTES).contains(&text.len())
            && text
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b"._:$".contains(&byte))
            && text.bytes().filter(u8::is_ascii_digit).count() <= MAX_ERROR_TYPE_DIGIT_COUNT
    };
    let text = serde_json::from_slice(document).map(|document: Document<'_>| document.error_type);
    text.ok()
        .filter(is_type_name)
        .unwrap_or("Unhandled")
        .to_owned()
}

pub(crate) async fn write_settlements(
    database: Database,
    settlements: Vec<Settlement>,
) -> Result<Vec<()>, DatabaseError> {
    let items = &settlements;
    let parameters = parameters![
        collect_column(items, |item| item.key.function_name.clone()),
        collect_column(items, |item| item.key.request_id.clone()),
        collect_column(items, |item| item.key.attempt_id.cast_signed()),
        collect_column(items, |item| item.progress.revision.cast_signed()),
        collect_column(items, |item| item.progress.failure_count.cast_signed()),
        collect_column(items, |item| item.progress.refusal_count.cast_signed()),
        collect_column(items, |item| item.error_type.clone()),
        collect_column(items, |item| match item.action {
            Action::Retry(delay) => Some(delay.as_secs_f64()),
            _ => None,
        }),
        collect_column(items, |item| match item.action {
            Action::DeadLetter(cause) => Some(cause),
            _ => None,
        }),
        SystemTime::now(),
    ];
    let database = database.without_marker_sync();
    database
        .call_procedure("clonesafe.settle_messages", parameters, CALL_TIMEOUT)
        .await?;
    Ok(vec![(); items.len()])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay after each attempt in seconds, and the cause of the dead letter.
    fn simulate_attempts(
        config: MessageConfig,
        result: &AttemptResult,
    ) -> (Vec<u64>, &'static str) {
        let (mut progress, mut delays_s) = (Progress::default(), Vec::new());
        loop {
            let result = if progress.is_expired(config) {
                &AttemptResult::Expired
            } else {
                result
            };
            let settlement =
                Settlement::decide_settlement(RequestKey::default(), progress, config, result)
                    .unwrap();
            progress = settlement.progress;
            match settlement.action {
                Action::Retry(delay) => {
                    progress.age += delay;
                    delays_s.push(delay.as_secs());
                }
                Action::DeadLetter(cause) => return (delays_s, cause),
                Action::Delete => panic!("an undelivered message was deleted"),
            }
        }
    }

    #[test]
    fn function_errors_are_retried_max_retries_times() {
        let result = AttemptResult::Finished(Delivery::FunctionError("{}".into()));
        for (max_retries, expected_delays_s) in [
            (0, &[][..]),
            (2, &[60, 120]),
            (8, &[60, 120, 240, 480, 960, 1920, 3600, 3600]),
        ] {
            let config = MessageConfig {
                max_retries,
                ..MessageConfig::DEFAULT
            };
            let expected = (expected_delays_s.to_vec(), "retries_exhausted");
            assert_eq!(simulate_attempts(config, &result), expected);
        }
    }

    #[test]
    fn refusals_and_outages_count_only_toward_max_age() {
        for delivery in [Delivery::Refused, Delivery::Unavailable] {
            let (delays_s, cause) =
                simulate_attempts(MessageConfig::DEFAULT, &AttemptResult::Finished(delivery));
            assert_eq!(delays_s[..11], [1, 2, 4, 8, 16, 32, 64, 128, 256, 300, 300]);
            assert_eq!(
                (delays_s.iter().sum::<u64>(), cause),
                (6 * 3600, "max_age_exceeded")
            );
        }
    }

    #[test]
    fn webhook_gets_ten_attempts_over_about_76_hours() {
        let result = AttemptResult::Webhook(WebhookOutcome::Failed("Timeout".to_owned()));
        let (delays_s, cause) = simulate_attempts(MessageConfig::WEBHOOKS, &result);
        assert_eq!((delays_s.len(), cause), (9, "retries_exhausted"));
        assert!(delays_s[0] <= 5 && (68..=83).contains(&(delays_s.iter().sum::<u64>() / 3600)));
        assert_ne!(
            delays_s,
            simulate_attempts(MessageConfig::WEBHOOKS, &result).0
        );
    }

    #[test]
    fn error_type_holds_no_data() {
        for (document, expected_type) in [
            (
                r#"{"errorType":"java.io.IOException","errorMessage":"x"}"#,
                "java.io.IOException",
            ),
            (r#"{"errorType":"Card4111111111111111"}"#, "Unhandled"),
            (r#"{"errorType":"holder Jane Doe"}"#, "Unhandled"),
            ("text", "Unhandled"),
        ] {
            assert_eq!(parse_error_type(document.as_bytes()), expected_type);
        }
    }
}
