//! Each generator of docs/functions/node-sdk.md on three threads, with its negative control. A row's name has
//! a word for each mechanism that it needs.

use std::path::PathBuf;

use tokio::process::Command;

use super::{CLONE_COUNT, assert_slots_were_reused, try_deploy_files};
use crate::harness::{Cluster, find_repository_path};

const CONTROL_CLONE_COUNT: usize = 4;

/// Returns the cluster's copy of the function, with its dependencies and a minified bundle of them.
async fn build_function(cluster: &Cluster) -> PathBuf {
    let directory = cluster.create_directory("node-generators");
    let script = r#"test -e bundle.js ||
        { cp "$0"/* . && npm install && npm run build && npm prune --omit=dev; }"#;
    let mut command = Command::new("sh");
    (command.args(["-c", script]).current_dir(&directory))
        .arg(find_repository_path("tests/functions/node-generators"))
        .env("npm_config_audit", "false")
        .env("npm_config_prefer_offline", "true");
    let output = command.output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    directory
}

/// Returns each row of a new image, and whether its value repeats.
async fn compare_clones(
    cluster: &Cluster,
    disabled_reseeder: &str,
    clone_count: usize,
) -> Vec<(String, bool)> {
    let name = format!("generators{disabled_reseeder}");
    let variable = format!("DISABLED_RESEEDER={disabled_reseeder}");
    let options = ["--name", &name, "--env", &variable];
    let directory = build_function(cluster).await;
    (cluster.try_deploy(directory, &options).await).assert_success();
    let rows = cluster.collect_clone_values(&name, r#"{"generate": true}"#, clone_count);
    let (kept_rows, rows): (Vec<_>, Vec<_>) =
        (rows.await.into_iter()).partition(|(row, _)| row.starts_with("kept_"));
    assert_eq!((kept_rows.len(), rows.len()), (15, 212));
    for (row, values) in kept_rows {
        assert_eq!(values.len(), 1, "{row}");
    }
    Vec::from_iter(
        rows.into_iter()
            .map(|(row, values)| (row, values.len() < clone_count)),
    )
}

#[tokio::test]
async fn every_generator_is_distinct_in_200_clones() {
    let cluster = Cluster::start_default().await;
    for (row, repeats) in compare_clones(&cluster, "", CLONE_COUNT).await {
        assert!(!repeats, "{row}");
    }
    assert_slots_were_reused(&cluster).await;
}

#[tokio::test]
async fn each_reseeder_is_needed_by_exactly_its_rows() {
    let cluster = Cluster::start_default().await;
    for (reseeder, word) in [
        ("discardMathRandomState", "math_"),
        ("discardCryptoCaches", "cache_"),
        ("inserted", "edited_"),
    ] {
        for (row, repeats) in compare_clones(&cluster, reseeder, CONTROL_CLONE_COUNT).await {
            assert_eq!(repeats, row.contains(word), "{row} without {reseeder}");
        }
    }
}

#[tokio::test]
async fn every_generator_repeats_with_the_pid_and_the_generation_of_the_image() {
    let cluster = Cluster::start_with_faults(&["keep_pid", "skip_reseed"]).await;
    for (row, repeats) in compare_clones(&cluster, "", CONTROL_CLONE_COUNT).await {
        assert!(repeats, "{row}");
    }
}

#[tokio::test]
async fn long_random_array_of_unknown_use_is_refused() {
    let cluster = Cluster::start_default().await;
    for expression in [
        "crypto.randomBytes(128)",
        "await util.promisify(crypto.randomBytes)(4096)",
        "crypto.randomBytes(4096).toString('hex')",
        "crypto.randomBytes(4096).subarray(16)",
        "Array.from(crypto.randomFillSync(new Uint32Array(64)))",
        "crypto.webcrypto.getRandomValues(Buffer.alloc(256)).fill(0, 0, 16)",
    ] {
        let source = format!(
            "import crypto from 'node:crypto'; import util from 'node:util';
            const bytes = {expression};
            export const handler = async () => bytes.length;"
        );
        let settings = "runtime = 'node'\nhandler = 'index.handler'";
        (try_deploy_files(&cluster, settings, &[("index.mjs", &source)]).await)
            .assert_failure("pass the array to exemptFromReseeding");
    }
}

#[tokio::test]
async fn long_random_array_of_a_thread_is_refused_unless_it_is_exempt() {
    let cluster = Cluster::start_default().await;
    let wait = "Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0)";
    let exemption = "require('clonesafe').exemptFromReseeding";
    for (target, thread_suffix, main_suffix, is_refused) in [
        ("globalThis.pool =", "", "", true),
        ("globalThis.pool =", wait, "", true),
        ("globalThis.pool =", "for (;;);", "", true),
        ("globalThis.pool =", "", "await thread.terminate();", true),
        (exemption, "", "", false),
        (exemption, wait, "", false),
    ] {
        let thread_source = format!(
            "(() => {{ {target} (require('crypto').randomFillSync(Buffer.alloc(4096))); }})();
            require('worker_threads').parentPort.on('message', () => {{}}).postMessage('ready');
            {thread_suffix}"
        );
        let source = format!(
            "import {{ once }} from 'events'; import {{ Worker }} from 'worker_threads';
            const thread = new Worker(new URL('thread.cjs', import.meta.url));
            await once(thread, 'message'); {main_suffix}
            export const handler = async () => null;"
        );
        let files = [("index.mjs", &*source), ("thread.cjs", &*thread_source)];
        let settings = "runtime = 'node'\nhandler = 'index.handler'";
        let output = try_deploy_files(&cluster, settings, &files).await;
        if is_refused {
            output.assert_failure("initialization draws 4096 random bytes");
        } else {
            output.assert_success();
        }
    }
}
