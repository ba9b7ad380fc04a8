//! Size limits that several nodes enforce.

use crate::messages::count_payload_bytes;
use crate::rpc::CommitItem;

/// The largest request payload.
pub const MAX_PAYLOAD_BYTES: usize = 6 * 1024 * 1024;

/// The largest response, as in Lambda.
pub const MAX_RESPONSE_BYTES: usize = MAX_PAYLOAD_BYTES + 100;

/// The most ledger entries that one invocation can stage.
pub const MAX_ENTRY_COUNT: usize = 1000;

/// The most JSON text that the ledger entries of one invocation can hold.
pub const MAX_ENTRIES_BYTES: usize = 1024 * 1024;

/// The largest gRPC message between nodes.
pub const MAX_RPC_MESSAGE_BYTES: usize = 64 * 1024 * 1024;

/// The most slots, commits or lookups in one call to the lease or ledger service.
pub const MAX_CALL_ITEM_COUNT: usize = 4096;

pub const MAX_SECRET_BYTES: usize = 32 * 1024;
/// The secrets of one function.
pub const MAX_SECRET_COUNT: u8 = 64;

/// A commit with more content is *large*. It waits for its turn, so that it delays no small commit.
pub const MAX_SMALL_COMMIT_BYTES: usize = 32 * 1024;

impl CommitItem {
    pub fn count_content_bytes(&self) -> usize {
        let body_bytes = self.response.as_ref().map_or(0, |stored| stored.body.len());
        let staged_bytes =
            (self.staged.as_ref()).map_or(0, |staged| count_payload_bytes(&staged.messages));
        body_bytes + staged_bytes + self.entries.iter().map(String::len).sum::<usize>()
    }
}
