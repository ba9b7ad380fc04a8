//! The attempts of this gateway, and the stored messages of the whole cluster.

use clonesafe_telemetry::{Counters, MetricSet, define_label};

use crate::settlement::{Action, AttemptResult, Settlement, WebhookOutcome};
use crate::{Delivery, Messages};

define_label! {
    enum AttemptOutcome as "outcome" {
        Committed = "committed",
        FunctionError = "function_error",
        Refused = "refused",
        Unavailable = "unavailable",
        WebhookDelivered = "webhook_delivered",
        WebhookFailed = "webhook_failed",
        DeadLetter = "dead_letter",
    }
}

static ATTEMPTS: Counters<AttemptOutcome> = Counters::new();

pub(crate) fn record_attempt(result: &AttemptResult, settlement: Option<&Settlement>) {
    ATTEMPTS.increment_counter(
        match (result, settlement.map(|settlement| settlement.action)) {
            (_, Some(Action::DeadLetter(_))) => AttemptOutcome::DeadLetter,
            (AttemptResult::Finished(Delivery::Committed(_)), _) => AttemptOutcome::Committed,
            (AttemptResult::Finished(Delivery::FunctionError(_)), _) => {
                AttemptOutcome::FunctionError
            }
            (AttemptResult::Finished(Delivery::Refused), _) => AttemptOutcome::Refused,
            (AttemptResult::Finished(Delivery::Unavailable), _) => AttemptOutcome::Unavailable,
            (AttemptResult::Webhook(WebhookOutcome::Delivered), _) => {
                AttemptOutcome::WebhookDelivered
            }
            (AttemptResult::Webhook(_), _) => AttemptOutcome::WebhookFailed,
            _ => return,
        },
    );
}

impl Messages {
    #[rustfmt::skip]
    pub fn collect_metrics(&self, metrics: &mut MetricSet) {
        let help = "Attempts to deliver a message, by outcome.";
        metrics.add_counters("clonesafe_message_attempts", help, &[], &ATTEMPTS);
        for queue in self.list_queues() {
            for (name, help, value) in [
                ("clonesafe_messages_pending", "Pending messages, due or not.", queue.pending_count),
                ("clonesafe_messages_dead", "Dead letters.", queue.dead_letter_count),
                ("clonesafe_message_backlog_age_seconds", "How long the oldest pending message has been due.", queue.backlog_age_s),
            ] {
                metrics.add_labeled_gauge(name, help, &[("function", &queue.function), ("kind", &queue.kind.to_string())], value as f64);
            }
        }
    }
}
