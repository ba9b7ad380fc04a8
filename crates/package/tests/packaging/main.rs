//! Packages real programs, and runs them in the resulting root filesystem without `/proc`.
#![allow(clippy::unwrap_used)]

mod fixture;
mod node;
mod pinned_root;
mod programs;
mod python;
mod python_projects;
mod task_files;
mod template;
