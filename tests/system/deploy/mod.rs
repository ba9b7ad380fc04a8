//! Deployments of a function that evaluates Python expressions.

mod commands;
mod pinned_generators;
mod stored_image;

use std::fs;
use std::path::PathBuf;

use clonesafe_image::{MemoryStore, download_tree, upload_tree};
use clonesafe_package::{Manifest, PackageOptions, build_package};
use serde_json::{Value, json};

use crate::harness::Cluster;

/// Answers with the value of the Python expression in the request.
const APPLICATION: &str = r#"
import os, time

INITIALIZED_AT = time.time_ns()
if "INIT_CODE" in os.environ:
    exec(os.environ["INIT_CODE"])

def handler(event, context):
    return eval(event)
"#;

/// Writes the function `test`, with the manifest lines `fields`.
fn write_function(cluster: &Cluster, fields: &str) -> PathBuf {
    let directory = cluster.create_directory("function");
    let manifest = format!(
        "name = 'test'\nruntime = 'python'\nhandler = 'app.handler'\n{fields}\n[[probes]]\npayload = '\"1\"'"
    );
    fs::write(directory.join("function.toml"), manifest).unwrap();
    fs::write(directory.join("app.py"), APPLICATION).unwrap();
    directory
}

async fn evaluate_expression(cluster: &Cluster, request_id: &str, expression: &str) -> Value {
    let response = cluster
        .get_client()
        .invoke_until_acknowledged("test", request_id, json!(expression))
        .await;
    response.parse_json()
}

/// Returns a root filesystem that holds this machine's Python in `var/lang`.
async fn create_python_root(cluster: &Cluster) -> PathBuf {
    let directory = write_function(cluster, "");
    let options = PackageOptions {
        cache_directory: cluster.create_directory("cache"),
        search_path: std::env::var_os("PATH").unwrap(),
        report_event: &drop,
    };
    let package = build_package(
        &directory,
        &Manifest::read_file(&directory).unwrap(),
        &options,
    )
    .unwrap();
    let store = MemoryStore::default();
    let root = cluster.create_directory("root");
    let tree_id = upload_tree(&store, package.root, |_| {}).await.unwrap();
    download_tree(&store, tree_id, &root).await.unwrap();
    for path in ["var/task", "var/runtime"] {
        fs::remove_dir_all(root.join(path)).unwrap();
    }
    root
}
