//! Changes that leave the list of mappings as it was do not reach the slot's next worker.

use std::collections::{BTreeMap, HashMap};
use std::fs;

use serde_json::{Value, json};

use crate::harness::{Cluster, find_repository_path};
use crate::memory_calls::{NO_CLONE_CHECK, SINGLE_USE, invoke_function};
use crate::memory_reset::can_retain_memory;

const CHANGE_NAMES: [&str; 6] = [
    "move_omitted",
    "move_plain",
    "move_wiped",
    "redirect_host_write",
    "replace_omitted",
    "replace_wiped",
];

/// Returns, for each change, the state that the next worker of the same slot reports.
async fn read_successor_states(cluster: &Cluster) -> BTreeMap<&'static str, Value> {
    let sources = find_repository_path("tests/functions/memory-isolation");
    let library_source = sources.join("redirect.c");
    let settings = format!(
        "hedge = false\nhandler_timeout = '25s'
        build = ['cc', '-shared', '-fPIC', '-o', 'libredirect.so', {library_source:?}]
        {NO_CLONE_CHECK}"
    );
    let source = fs::read_to_string(sources.join("app.py")).unwrap();
    let directory = cluster.write_python_function("isolation", &source, &settings);
    cluster.deploy_directory(&directory, &[SINGLE_USE]).await;

    let (mut states, mut last_changes) = (BTreeMap::new(), HashMap::new());
    for name in CHANGE_NAMES {
        for attempt_index in 0.. {
            assert!(attempt_index < 100, "no slot is reused after {name}");
            let response = invoke_function(cluster, "isolation", &json!({"change": name})).await;
            if last_changes.insert(response["slot_id"].to_string(), name) == Some(name) {
                states.insert(name, response["state"].clone());
                break;
            }
        }
    }
    states
}

async fn check_successors_equal_the_image(cluster: &Cluster) {
    let expected = json!({"child_results": [1, 0, -11], "launcher_padding": ""});
    let mut states = read_successor_states(cluster).await;
    states.retain(|_, state| *state != expected);
    assert!(states.is_empty(), "{}", json!(states));
}

#[tokio::test]
async fn hidden_changes_are_undone() {
    let builder = Cluster::create_builder().set_host_count(1);
    check_successors_equal_the_image(&builder.start_cluster().await).await;
}

#[tokio::test]
async fn hidden_changes_are_undone_without_root() {
    let builder = Cluster::create_builder().set_host_count(1);
    check_successors_equal_the_image(&builder.drop_privileges().start_cluster().await).await;
}

#[tokio::test]
async fn hidden_changes_persist_without_the_protections() {
    if can_retain_memory() {
        let cluster =
            Cluster::start_with_faults(&["write_reserved_addresses", "keep_fork_advice"]).await;
        let states = read_successor_states(&cluster).await;
        for (name, field, expected) in [
            ("move_omitted", "/child_results/0", json!(-11)),
            ("move_plain", "/child_results/1", json!(1)),
            ("move_wiped", "/child_results/0", json!(0)),
            (
                "redirect_host_write",
                "/launcher_padding",
                json!("/var/task/libredirect.so"),
            ),
            ("replace_omitted", "/child_results/2", json!(1)),
        ] {
            assert_eq!(states[name].pointer(field), Some(&expected), "{name}");
        }
    }
}
