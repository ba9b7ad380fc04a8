//! Compares what the clients of messages and of the feed saw with the final state. It does no I/O.

use std::collections::{HashMap, HashSet};

use serde::Deserialize;

use super::load::{Feed, MessageHistory};
use crate::check::{Rule, Verdict};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
pub(super) struct Entry {
    pub request_id: String,
    pub entry_index: u32,
    pub entry: Execution,
}

/// An execution's second entry has only `id`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
#[serde(default)]
pub(super) struct Execution {
    pub id: String,
    /// The execution that staged this request.
    pub parent_id: Option<String>,
    pub call_ids: Vec<String>,
    pub cancelled_id: Option<String>,
}

#[derive(Default)]
pub(super) struct FinalState {
    pub entries: Vec<Entry>,
    pub pending_ids: HashSet<String>,
    pub dead_ids: HashSet<String>,
}

pub(super) fn check_rules(history: &MessageHistory, state: &FinalState, verdict: &mut Verdict) {
    let mut executions = HashMap::new();
    for entry in state.entries.iter().filter(|entry| entry.entry_index == 0) {
        let id = &entry.request_id;
        let has_one_end = executions.insert(id, &entry.entry).is_none()
            && !state.pending_ids.contains(id)
            && !state.dead_ids.contains(id);
        verdict.require_rule(Rule::RepeatedMessage, has_one_end, || format!("{entry:?}"));
    }
    let call_ids: HashSet<_> = executions
        .values()
        .flat_map(|execution| &execution.call_ids)
        .collect();
    for id in &call_ids {
        let has_ended = executions.contains_key(id) || state.dead_ids.contains(*id);
        verdict.require_rule(Rule::LostMessage, has_ended, || {
            format!("the staged call {id}")
        });
    }
    let sent_ids: HashSet<_> = history
        .requests
        .iter()
        .map(|request| &request.request_id)
        .collect();
    for id in executions.keys().copied().chain(&state.dead_ids) {
        let has_sender = call_ids.contains(id) || sent_ids.contains(id);
        verdict.require_rule(Rule::UncommittedMessage, has_sender, || id.clone());
    }

    let cancelled_ids: HashSet<_> = executions
        .values()
        .flat_map(|execution| &execution.cancelled_id)
        .collect();
    for request in &history.requests {
        let (id, describe_request) = (&request.request_id, || format!("{request:?}"));
        let expected_status = if request.is_event { 202 } else { 200 };
        let is_answered = request
            .statuses
            .iter()
            .all(|status| *status == expected_status);
        verdict.require_rule(Rule::ContractViolation, is_answered, describe_request);
        let is_committed = executions.contains_key(id);
        let is_stored = state.pending_ids.contains(id) || state.dead_ids.contains(id);
        let is_cancelled = request.cancellation_status == Some(200) || cancelled_ids.contains(id);
        let is_known = !request.is_event || is_committed || is_stored || is_cancelled;
        verdict.require_rule(Rule::LostMessage, is_known, describe_request);
        verdict.require_rule(
            Rule::EarlyMessage,
            !(request.is_distant && is_committed),
            describe_request,
        );
        let expected_status = if is_committed { 409 } else { 200 };
        let is_correct = request
            .cancellation_status
            .is_none_or(|status| status == expected_status)
            && !(is_cancelled && is_stored);
        verdict.require_rule(Rule::WrongCancellation, is_correct, describe_request);
    }
    check_feed(&history.feed, &state.entries, verdict);
}

fn check_feed(feed: &Feed, ledger_entries: &[Entry], verdict: &mut Verdict) {
    let statuses = &feed.error_statuses;
    verdict.require_rule(Rule::WrongFeed, statuses.is_empty(), || {
        format!("reads got {statuses:?}")
    });
    let mut unread_entries: HashSet<_> = ledger_entries.iter().collect();
    for (position, item) in (1..).zip(feed.pages.iter().flatten()) {
        let is_correct = unread_entries.remove(&item.entry) && item.position == position;
        verdict.require_rule(Rule::WrongFeed, is_correct, || {
            format!("position {}: {:?}", item.position, item.entry)
        });
    }
    for item in feed.pages.iter().filter_map(|page| page.first()) {
        verdict.require_rule(Rule::WrongFeed, item.entry.entry_index == 0, || {
            format!("a page starts with {:?}", item.entry)
        });
    }
    for entry in unread_entries {
        verdict.require_rule(Rule::WrongFeed, false, || {
            format!("the feed lacks {entry:?}")
        });
    }
}

#[cfg(test)]
mod tests {
    use super::super::load::{FeedEntry, Request};
    use super::*;

    type Change = fn(&mut Request, &mut FinalState);

    fn build_entry(request_id: &str, execution_id: &str) -> Entry {
        let entry = Execution {
            id: execution_id.into(),
            ..Execution::default()
        };
        Entry {
            request_id: request_id.into(),
            entry_index: 0,
            entry,
        }
    }

    /// Applies `change` to one Event that has committed. The feed has the resulting entries.
    fn list_violations(change: Change, change_feed: fn(&mut Vec<FeedEntry>)) -> Vec<Rule> {
        let mut request = Request {
            request_id: "1".into(),
            is_event: true,
            statuses: vec![202],
            ..Request::default()
        };
        let mut state = FinalState {
            entries: vec![build_entry("1", "a")],
            ..FinalState::default()
        };
        change(&mut request, &mut state);
        let (mut history, mut verdict) = (MessageHistory::default(), Verdict::default());
        let mut page = (1..)
            .zip(state.entries.clone())
            .map(|(position, entry)| FeedEntry { position, entry })
            .collect();
        change_feed(&mut page);
        history.requests.push(request);
        history.feed.pages.push(page);
        check_rules(&history, &state, &mut verdict);
        verdict.list_violated_rules()
    }

    #[test]
    fn each_rule_catches_its_violation() {
        assert_eq!(list_violations(|_, _| {}, |_| {}), []);
        let cases: [(Change, Rule); 9] = [
            (|_, state| state.entries.clear(), Rule::LostMessage),
            (
                |_, state| state.entries[0].entry.call_ids.push("2".into()),
                Rule::LostMessage,
            ),
            (
                |_, state| state.entries.push(build_entry("1", "b")),
                Rule::RepeatedMessage,
            ),
            (
                |_, state| state.dead_ids.extend(["1".into()]),
                Rule::RepeatedMessage,
            ),
            (
                |_, state| state.entries.push(build_entry("2", "b")),
                Rule::UncommittedMessage,
            ),
            (|request, _| request.is_distant = true, Rule::EarlyMessage),
            (
                |request, _| request.cancellation_status = Some(200),
                Rule::WrongCancellation,
            ),
            (
                |request, _| request.cancellation_status = Some(404),
                Rule::WrongCancellation,
            ),
            (
                |request, _| request.statuses.push(422),
                Rule::ContractViolation,
            ),
        ];
        for (change, expected_rule) in cases {
            assert_eq!(list_violations(change, |_| {}), [expected_rule]);
        }
        let feed_changes: [fn(&mut Vec<FeedEntry>); 3] = [
            Vec::clear,
            |page| page[0].position = 2,
            |page| {
                page.push(FeedEntry {
                    position: 2,
                    entry: build_entry("1", "a"),
                })
            },
        ];
        for change_feed in feed_changes {
            assert_eq!(list_violations(|_, _| {}, change_feed), [Rule::WrongFeed]);
        }
    }
}
