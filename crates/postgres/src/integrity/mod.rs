//! The agent's side of the page guard: it preloads the library, and builds and checks the maps.

mod checker;
mod library;
mod maps;
mod metadata;

pub(crate) use checker::{Checker, Scope, UnreadablePage};
pub(crate) use library::GuardLibrary;
pub(crate) use maps::{
    FAILED_SYNC_FILE, LOSS_ACCEPTANCE_FILE, MEMBER_COPY_LABEL, StagedMaps, find_lost_page,
    has_single_server_maps, has_valid_maps, invalidate_maps, load_maps, locate_legacy_record,
    visit_segments,
};
pub(crate) use metadata::{find_damaged_history, has_checksum_at};
