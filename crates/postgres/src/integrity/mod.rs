//! The agent's side of the page guard: it preloads the library, and builds and checks the maps.

mod checker;
mod library;
mod maps;

pub(crate) use checker::{Checker, Scope, UnreadablePage};
pub(crate) use library::GuardLibrary;
pub(crate) use maps::{StagedMaps, find_lost_page, invalidate_maps};
