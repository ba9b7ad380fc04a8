//! Checks batches of answers, and compares the answers of a whole run with each other.

use std::collections::BTreeMap;
use std::thread;

use crate::LoadPlan;
use crate::check::UniqueValue;
use crate::collector::Completion;

/// A signature takes about 50 µs, so this many threads keep up with 60,000 answers a second.
const CHECK_THREAD_COUNT: usize = 4;
const LOWEST_PRIORITY: i32 = 19;
const MAX_CAUSE_COUNT: usize = 20;

struct Acknowledgement {
    request_id: u128,
    execution_hash: u128,
    is_replayed: bool,
}

#[derive(Default)]
struct ChunkResult<'a> {
    causes: Vec<String>,
    unique_values: Vec<UniqueValue<'a>>,
    acknowledgements: Vec<Acknowledgement>,
}

#[derive(Default)]
pub(crate) struct Checker<'a> {
    value_hashes: BTreeMap<&'a str, Vec<u128>>,
    /// Empty unless the plan has duplicates.
    acknowledgements: Vec<Acknowledgement>,
    wrong_answers: BTreeMap<String, u64>,
}

impl<'a> Checker<'a> {
    pub(crate) fn check_batch(&mut self, batch: &[Completion], plan: &'a LoadPlan) {
        thread::scope(|scope| {
            let chunks = batch.chunks(batch.len().div_ceil(CHECK_THREAD_COUNT).max(1));
            let threads: Vec<_> = chunks
                .map(|chunk| scope.spawn(|| check_chunk(chunk, plan)))
                .collect();
            for thread in threads {
                let result = thread.join().expect("a check does not panic");
                for (name, hash) in result.unique_values {
                    self.value_hashes.entry(name).or_default().push(hash);
                }
                for cause in result.causes {
                    self.record_cause(cause);
                }
                self.acknowledgements.extend(result.acknowledgements);
            }
        });
    }

    pub(crate) fn count_repeats(&mut self) -> BTreeMap<String, u64> {
        let counts = self.value_hashes.iter_mut().map(|(name, hashes)| {
            hashes.sort_unstable();
            let repeats = hashes.windows(2).filter(|pair| pair[0] == pair[1]);
            ((*name).to_owned(), repeats.count() as u64)
        });
        counts.filter(|(_, count)| *count > 0).collect()
    }

    pub(crate) fn count_wrong_answers(mut self) -> BTreeMap<String, u64> {
        let mut answers = std::mem::take(&mut self.acknowledgements);
        answers.sort_unstable_by_key(|answer| answer.request_id);
        for group in answers.chunk_by(|left, right| left.request_id == right.request_id) {
            if (group.iter()).any(|answer| answer.execution_hash != group[0].execution_hash) {
                self.record_cause("the responses to one request ID differ".into());
            } else if group.iter().filter(|answer| !answer.is_replayed).count() > 1 {
                self.record_cause("two responses to one request ID are not replays".into());
            }
        }
        self.wrong_answers
    }

    fn record_cause(&mut self, mut cause: String) {
        let counts = &mut self.wrong_answers;
        if counts.len() >= MAX_CAUSE_COUNT && !counts.contains_key(&cause) {
            cause = "other causes".into();
        }
        *counts.entry(cause).or_default() += 1;
    }
}

fn check_chunk<'a>(chunk: &[Completion], plan: &'a LoadPlan) -> ChunkResult<'a> {
    // Without the lower priority the results are the same, only the timings are noisier.
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), LOWEST_PRIORITY);
    let mut result = ChunkResult::default();
    for completion in chunk {
        let Some(answer) = (completion.answer.as_ref()).filter(|answer| !answer.is_refusal())
        else {
            continue;
        };
        let payload = &plan.workloads[completion.workload_index].payload;
        // A duplicate repeats the values of its original, with which it is compared instead.
        let unique_values = if completion.request.is_duplicate {
            &mut Vec::new()
        } else {
            &mut result.unique_values
        };
        match answer.check_fields(payload, unique_values) {
            Err(cause) => result.causes.push(cause),
            Ok(()) if plan.duplicate_percent > 0 => result.acknowledgements.push(Acknowledgement {
                request_id: completion.request.id,
                execution_hash: answer.hash_execution(),
                is_replayed: answer.is_replayed == Some(true),
            }),
            Ok(()) => {}
        }
    }
    result
}
