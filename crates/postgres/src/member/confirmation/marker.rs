//! Marks data that has got its page maps from unguarded files, until a peer has confirmed it.

use clonesafe_faults::is_injected;
use clonesafe_page_guard::Store;

use crate::error::{IoContext, Result};
use crate::files::{remove_path, sync_parent, write_private_file};
use crate::integrity::{LOSS_ACCEPTANCE_FILE, has_valid_maps};
use crate::member::context::Context;

/// Because of its name's prefix, `pg_basebackup` omits it and `pg_rewind` removes it.
const MARKER_FILE: &str = "data/global/pgsql_tmp_clonesafe_unconfirmed";

pub(in crate::member) fn is_unconfirmed(context: &Context) -> bool {
    context.get_path(MARKER_FILE).exists()
        && !is_injected("skip_peer_confirmation")
        && !is_injected("skip_page_guard")
}

pub(in crate::member) fn record_confirmation(context: &Context) -> Result<()> {
    remove_path(&context.get_path(MARKER_FILE))?;
    sync_parent(&context.get_path(MARKER_FILE))
}

/// Must precede the creation of maps for the stopped server in `store`, whose data a server has used.
pub(in crate::member) fn update_marker(context: &Context, store: &Store) -> Result<()> {
    if store.data_directory.join(LOSS_ACCEPTANCE_FILE).exists() {
        return record_confirmation(context);
    }
    if has_valid_maps(store)? {
        return Ok(());
    }
    // PostgreSQL clears a visibility map's bit without a new LSN, so no comparison finds a lost write.
    for segment in store
        .list_all_segments()
        .with_path("list", &store.data_directory)?
    {
        if segment.path.ends_with("_vm") && segment.data_path.exists() {
            remove_path(&segment.data_path)?;
            sync_parent(&segment.data_path)?;
        }
    }
    write_private_file(&context.get_path(MARKER_FILE), "", &context.account)
}
