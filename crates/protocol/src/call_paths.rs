//! Identifies a staged call across the executions of a request, in which its request ID and its index can differ.
//!
//! A path has unkeyed digests of payloads, so that cells can compare it. Each cell stores it encrypted.

use std::collections::BTreeMap;

use prost::Message;

use crate::keys::{KeyError, KeyPurpose, KeyRing};
use crate::rpc::{StagedKind, StagedMessage};

/// Bounds the path of an endless chain. A longer path loses the steps in its middle.
const MAX_STEP_COUNT: usize = 32;
const ENCRYPTION_CONTEXT: &[&[u8]] = &[b"call path"];

/// A call among its *siblings*, the calls of one execution to one function.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct CallStep {
    /// In the order of staging.
    #[prost(uint32, tag = "1")]
    pub index: u32,
    #[prost(uint32, tag = "2")]
    pub sibling_count: u32,
    /// Ledger nodes of release 0.3.0 compute none.
    #[prost(message, optional, tag = "3")]
    pub digests: Option<StepDigests>,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct StepDigests {
    #[prost(fixed64, tag = "1")]
    request_id: u64,
    /// Of the siblings' sorted request IDs.
    #[prost(fixed64, tag = "2")]
    sibling_ids: u64,
    /// Of the siblings' sorted payloads.
    #[prost(fixed64, tag = "3")]
    sibling_payloads: u64,
    /// The call's index among the siblings, ordered by payload, delay and index.
    #[prost(uint32, tag = "4")]
    pub payload_rank: u32,
}

/// The chain from the first request, which is no staged call, to a call.
#[derive(Clone, PartialEq, Message)]
pub struct CallPath {
    /// A digest of the first request's key and of the chain's function names.
    #[prost(bytes = "vec", tag = "1")]
    pub family: Vec<u8>,
    /// The number of calls in the chain.
    #[prost(uint32, tag = "2")]
    pub depth: u32,
    /// By depth. A call without siblings has none.
    #[prost(btree_map = "uint32, message", tag = "3")]
    steps: BTreeMap<u32, CallStep>,
    #[prost(bool, tag = "4")]
    is_incomplete: bool,
}

/// Whether calls of two executions are one call. Among the steps of two paths, the greatest decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CallRelation {
    Same,
    /// The siblings' request IDs and payloads differ, but not their number or the call's index.
    SameIndex,
    Unknown,
    Distinct,
}

/// Returns the step of each of `messages` that is a call with siblings.
pub fn compute_call_steps(messages: &[StagedMessage]) -> Vec<Option<CallStep>> {
    let mut calls_by_function = BTreeMap::<_, Vec<_>>::new();
    for (message_index, message) in messages.iter().enumerate() {
        if message.kind() == StagedKind::Call {
            let calls = calls_by_function.entry(&message.function_name).or_default();
            calls.push((message_index, message));
        }
    }
    let mut steps = vec![None; messages.len()];
    for calls in calls_by_function.values().filter(|calls| calls.len() > 1) {
        let mut siblings =
            Vec::from_iter((0..).zip(calls).map(|(index, (message_index, call))| {
                let id_digest = compute_digest(call.request_id.as_bytes());
                let sort_key = (compute_digest(&call.payload), call.delay_s, index);
                (sort_key, id_digest, *message_index)
            }));
        siblings.sort_unstable();
        let sibling_ids = combine_digests(siblings.iter().map(|(_, id_digest, _)| *id_digest));
        let sibling_payloads = combine_digests(siblings.iter().map(|(sort_key, ..)| sort_key.0));
        for (payload_rank, ((.., index), request_id, message_index)) in (0..).zip(siblings) {
            steps[message_index] = Some(CallStep {
                index,
                sibling_count: u32::try_from(calls.len()).unwrap_or(u32::MAX),
                digests: Some(StepDigests {
                    request_id,
                    sibling_ids,
                    sibling_payloads,
                    payload_rank,
                }),
            });
        }
    }
    steps
}

fn compute_digest(bytes: &[u8]) -> u64 {
    let hash = blake3::hash(bytes);
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Its result does not depend on the order of `digests`.
fn combine_digests(digests: impl Iterator<Item = u64>) -> u64 {
    let mut digests = Vec::from_iter(digests.map(u64::to_le_bytes));
    digests.sort_unstable();
    compute_digest(digests.as_flattened())
}

impl CallPath {
    /// Returns the path of a request that is no staged call.
    pub fn create_root(caller: &str, request_id: &str) -> Self {
        Self {
            family: format!("{caller} {request_id}").into_bytes(),
            ..Self::default()
        }
    }

    /// Returns the path of a call to `function_name` that the request with this path has staged.
    #[must_use]
    pub fn append_call(mut self, function_name: &str, step: Option<CallStep>) -> Self {
        let fields = [&self.family, b" ".as_slice(), function_name.as_bytes()].concat();
        self.family = blake3::hash(&fields).as_bytes()[..16].to_vec();
        self.depth = self.depth.wrapping_add(1);
        self.steps.extend(step.map(|step| (self.depth, step)));
        if self.steps.len() > MAX_STEP_COUNT {
            let middle_depth = self.steps.keys().nth(MAX_STEP_COUNT / 2).copied();
            self.steps.retain(|depth, _| Some(*depth) != middle_depth);
            self.is_incomplete = true;
        }
        self
    }

    /// Compares two calls that requests with one request ID have staged.
    pub fn compare_last_step(&self, other: &Self) -> CallRelation {
        let [own, other] = [self, other].map(|path| path.steps.get(&path.depth));
        compare_steps(own, other)
    }

    /// Compares two calls of one family.
    pub fn compare_chain(&self, other: &Self) -> CallRelation {
        let mut depths = Vec::from_iter(self.steps.keys().chain(other.steps.keys()));
        depths.sort_unstable();
        depths.dedup();
        let mut relation = CallRelation::Same;
        for depth in depths {
            let (own, other) = (self.steps.get(depth), other.steps.get(depth));
            // One request ID is one request, whichever calls have led to it.
            relation = match has_same_request_id(own, other) {
                true => CallRelation::Same,
                false => relation.max(compare_steps(own, other)),
            };
        }
        match self.is_incomplete || other.is_incomplete {
            true => relation.max(CallRelation::Unknown),
            false => relation,
        }
    }
}

fn has_same_request_id(own: Option<&CallStep>, other: Option<&CallStep>) -> bool {
    let [own, other] = [own, other].map(|step| Some(step?.digests?.request_id));
    own.is_some() && own == other
}

fn compare_steps(own: Option<&CallStep>, other: Option<&CallStep>) -> CallRelation {
    let (own, other) = match (own, other) {
        (None, None) => return CallRelation::Same,
        (Some(own), Some(other)) => (own, other),
        _ => return CallRelation::Unknown,
    };
    if let (Some(own), Some(other)) = (own.digests, other.digests) {
        if own.request_id == other.request_id {
            return CallRelation::Same;
        }
        if own.sibling_ids == other.sibling_ids {
            return CallRelation::Distinct;
        }
        if own.sibling_payloads == other.sibling_payloads {
            return match own.payload_rank == other.payload_rank {
                true => CallRelation::Same,
                false => CallRelation::Distinct,
            };
        }
    }
    match (own.index, own.sibling_count) == (other.index, other.sibling_count) {
        true => CallRelation::SameIndex,
        false => CallRelation::Unknown,
    }
}

impl KeyRing {
    /// `value` is a [`CallPath`] or a [`CallStep`].
    pub fn encrypt_path(&self, value: &impl Message) -> Vec<u8> {
        let plaintext = value.encode_to_vec();
        self.encrypt_value(KeyPurpose::Response, ENCRYPTION_CONTEXT, &plaintext)
    }

    /// Returns `None` if `encrypted` is absent or corrupt.
    pub fn decrypt_path<Value: Message + Default>(
        &self,
        encrypted: Option<&[u8]>,
    ) -> Result<Option<Value>, KeyError> {
        let decrypt = |bytes| self.decrypt_value(KeyPurpose::Response, ENCRYPTION_CONTEXT, bytes);
        match encrypted.map(decrypt) {
            None | Some(Err(KeyError::Corrupt)) => Ok(None),
            Some(result) => Ok(Value::decode(&*result?).ok()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::CallRelation::{Distinct, Same, SameIndex, Unknown};
    use super::*;

    /// Returns the path of each call of `calls`, which are request IDs and payloads.
    fn stage_calls(parent: &CallPath, calls: &[(&str, &str)]) -> Vec<CallPath> {
        let messages = Vec::from_iter(calls.iter().map(|(request_id, payload)| StagedMessage {
            kind: StagedKind::Call.into(),
            function_name: "payout".to_owned(),
            request_id: (*request_id).to_owned(),
            payload: payload.as_bytes().to_vec().into(),
            ..StagedMessage::default()
        }));
        let steps = compute_call_steps(&messages).into_iter();
        Vec::from_iter(steps.map(|step| parent.clone().append_call("payout", step)))
    }

    #[test]
    fn relation_follows_request_ids_then_payloads_then_indexes() {
        let root = CallPath::create_root("function:orders", "order");
        let lost = stage_calls(&root, &[("1", "a"), ("2", "b")]);
        let cases: [(&[_], &[_]); 5] = [
            (&[("2", "c"), ("1", "d")], &[Distinct, Same]),
            (&[("3", "b"), ("4", "a")], &[Distinct, Same]),
            (&[("3", "c"), ("4", "d")], &[SameIndex, Unknown]),
            (
                &[("3", "a"), ("4", "b"), ("1", "c")],
                &[Unknown, Unknown, Same],
            ),
            (&[("3", "a")], &[Unknown]),
        ];
        for (calls, expected_relations) in cases {
            let paths = stage_calls(&root, calls);
            let relations = Vec::from_iter(paths.iter().map(|path| path.compare_chain(&lost[0])));
            assert_eq!(relations, expected_relations, "{calls:?}");
        }
    }

    #[test]
    fn endless_chain_has_a_bounded_path_whose_first_and_last_steps_still_differ() {
        let calls = [("1", "a"), ("2", "b")];
        let root = CallPath::create_root("function:orders", "order");
        let branches = stage_calls(&root, &calls).into_iter().map(|path| {
            let parent = (0..1000).fold(path, |parent, depth| {
                let ids = ["first", "second"].map(|label| format!("{label}-{depth}-{parent:?}"));
                stage_calls(&parent, &[(&ids[0], "a"), (&ids[1], "b")]).remove(0)
            });
            let ids = ["first", "second"].map(|label| format!("{label}-{parent:?}"));
            stage_calls(&parent, &[(&ids[0], "a"), (&ids[1], "b")])
        });
        let paths = Vec::from_iter(branches.flatten());
        assert_eq!(paths[0].steps.len(), MAX_STEP_COUNT);
        let relations = Vec::from_iter(paths.iter().map(|path| path.compare_chain(&paths[0])));
        assert_eq!(relations, [Unknown, Distinct, Distinct, Distinct]);
    }
}
