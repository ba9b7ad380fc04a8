//! Which worker this process is. Nothing here takes a lock, because a stopped thread of the image
//! or a thread that `fork` left behind would never release it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering, fence};

use crate::SdkError;
use crate::generation_page::{GenerationPage, TEST_PAGE, write_test_entropy};

static PAGE: OnceLock<&GenerationPage> = OnceLock::new();
/// The process that may use the current generation: the initializer, and then each worker.
static OWNER_PROCESS_ID: AtomicU32 = AtomicU32::new(0);

/// The identity of a worker, or of the initializing process before the checkpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// No other worker of the cluster ever has this number.
    pub generation: u64,
    /// The value of the `Clonesafe-Worker-Id` header.
    pub worker_id: String,
}

/// Returns the current identity. Do not store it across the checkpoint.
pub fn get_identity() -> Result<Identity, SdkError> {
    run_in_one_epoch(|epoch| {
        Ok(Identity {
            generation: epoch.generation,
            worker_id: epoch.get_owned_page()?.read_worker_id(),
        })
    })
}

/// One process in one generation. State that is tagged with another epoch is a copy, made by a
/// restore or by `fork`, and must not be used.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Epoch {
    /// 0 until the page is mapped.
    pub(crate) generation: u64,
    process_id: u32,
}

impl Epoch {
    pub(crate) fn observe() -> Self {
        Self {
            generation: read_generation(),
            process_id: std::process::id(),
        }
    }

    /// Returns the page, unless this is a child process, which shares its parent's generation.
    pub(crate) fn get_owned_page(self) -> Result<&'static GenerationPage, SdkError> {
        PAGE.get()
            .copied()
            .filter(|_| OWNER_PROCESS_ID.load(Ordering::Relaxed) == self.process_id)
            .ok_or(SdkError::NotWorkerProcess)
    }
}

/// Maps the generation page and makes this process the owner of its generation.
pub(crate) fn attach_to_host() -> Result<(), SdkError> {
    if has_test_page() {
        return Ok(());
    }
    let page = GenerationPage::map().map_err(SdkError::GenerationPage)?;
    PAGE.get_or_init(|| page);
    claim_generation();
    Ok(())
}

/// Returns false if this process has a host's page.
pub(crate) fn attach_to_test_page() -> bool {
    PAGE.get_or_init(|| {
        write_test_entropy(crate::random::generate_bytes());
        claim_generation();
        &TEST_PAGE
    });
    has_test_page()
}

pub(crate) fn has_test_page() -> bool {
    PAGE.get()
        .is_some_and(|page| std::ptr::eq(*page, &TEST_PAGE))
}

/// Makes this process the owner. After a restore, call this before any other thread runs.
pub(crate) fn claim_generation() {
    OWNER_PROCESS_ID.store(std::process::id(), Ordering::Relaxed);
}

/// Runs `operation`, and runs it again if the checkpoint interrupted it: every clone would
/// otherwise finish that call with the image's state.
pub(crate) fn run_in_one_epoch<T>(mut operation: impl FnMut(Epoch) -> T) -> T {
    loop {
        let epoch = Epoch::observe();
        let output = operation(epoch);
        fence(Ordering::Acquire);
        if read_generation() == epoch.generation {
            return output;
        }
    }
}

fn read_generation() -> u64 {
    PAGE.get().map_or(0, |page| page.read_generation())
}
