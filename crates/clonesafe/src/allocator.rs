//! The memory allocator.

use std::time::Duration;

const RELEASE_INTERVAL: Duration = Duration::from_secs(5);

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

// SAFETY: this is the signature in `mimalloc.h`, and the function has no precondition.
#[expect(
    unsafe_code,
    reason = "the `mimalloc` crate does not export the function"
)]
unsafe extern "C" {
    safe fn mi_collect(is_forced: bool);
}

/// The allocator returns free memory to the kernel only during later large operations, of which an
/// idle node has none. Never returns.
pub async fn release_free_memory() {
    loop {
        tokio::time::sleep(RELEASE_INTERVAL).await;
        let _ = tokio::task::spawn_blocking(|| mi_collect(false)).await;
    }
}
