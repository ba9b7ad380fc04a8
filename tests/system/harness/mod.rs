//! Runs clusters for tests, through the binary's public interface alone.
//!
//! ```text
//! let cluster = Cluster::create_builder().set_host_count(2).start_cluster().await;
//! cluster.deploy_example(&["--name", "tokenize"]).await;
//! let response = cluster.get_client().invoke_function("tokenize", "request-1", build_payment()).await;
//! assert!(response.is_acknowledged(), "{response:?}");
//! ```
//!
//! Dropping the [`Cluster`] stops it, removes its files, and fails the test if a node logged an
//! error or panicked. A failed test prints the end of every log.

mod client;
mod clones;
mod cluster;
mod command;
mod database;
mod deploy;
mod extra_node;
mod logs;
mod membership;
mod process;
mod s3_server;

use std::time::Duration;

use clonesafe_test_support::Poller;

pub use client::{CARD_NUMBER, Client, Response, build_payment};
pub use cluster::{Cluster, ClusterBuilder, ClusterFile, Node};
pub use command::{
    Binary, CommandOutput, create_command, create_shell_command, find_files, find_repository_path,
    run_command, use_template_build_directory,
};
pub use extra_node::ExtraNode;
pub use process::{Pause, ProcessSet, Worker, is_running, list_descendants, send_signal};
pub use rustix::process::Signal;
pub use s3_server::{S3Server, SECRET_ACCESS_KEY};

/// Long enough for a busy machine with two cores. Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(90);
const POLLER: Poller = Poller::new(TIMEOUT, Duration::from_millis(20));

pub async fn wait_until(description: &str, condition: impl AsyncFnMut() -> bool) {
    POLLER.wait_until(description, condition).await;
}

pub async fn wait_for_value<T>(description: &str, get_value: impl AsyncFnMut() -> Option<T>) -> T {
    POLLER.wait_for_value(description, get_value).await
}

/// The kernel limits the descriptors in flight for each user, and rootless clusters share one. A
/// test whose guest sends descriptors holds this lock for as long as its cluster exists.
pub fn lock_descriptor_passing() -> std::fs::File {
    // The quotas belong to the machine, so every checkout locks the same inode.
    let file = std::fs::File::open("/etc").unwrap();
    file.lock().unwrap();
    file
}
