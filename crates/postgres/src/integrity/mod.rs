//! The agent's side of the page guard: it preloads the library, and builds and checks the maps.

mod checker;
mod library;
mod maps;
mod metadata;

pub(crate) use checker::{Checker, Scope, UnreadablePage};
pub(crate) use library::GuardLibrary;
pub(crate) use maps::{
    LOSS_ACCEPTANCE_FILE, MEMBER_COPY_LABEL, StagedMaps, UNCONFIRMED_MARKER, find_lost_page,
    has_confirmed_maps, invalidate_maps, visit_segments,
};
pub(crate) use metadata::has_checksum_at;
