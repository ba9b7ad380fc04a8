//! An image runs correctly on a host that differs from its builder, or is refused by name.
//!
//! The `hide_` faults make a host describe an older processor or kernel. Its workers still run on
//! the real processor, so they show what its image does on a newer one.

use std::collections::HashMap;
use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{Cluster, CommandOutput, ExtraNode, Pause, Signal, wait_until};

const AT_RSEQ_FEATURE_SIZE: u64 = 27;
const AT_MINSIGSTKSZ: u64 = 51;
const CALIBRATION_MESSAGE: &str = "host-facts has calibrated a clock";

fn has_cpu_flags(expected_flags: &[&str]) -> bool {
    let cpu_info = fs::read_to_string("/proc/cpuinfo").unwrap();
    (expected_flags.iter()).all(|flag| cpu_info.split_whitespace().any(|word| word == *flag))
}

/// Returns 0 if the kernel has no entry with `key`.
fn read_auxiliary_entry(key: u64) -> u64 {
    let bytes = fs::read("/proc/self/auxv").unwrap();
    let entries = bytes.as_chunks().0.as_chunks::<2>().0.iter();
    let entries: HashMap<u64, u64> = entries
        .map(|entry| entry.map(u64::from_le_bytes).into())
        .collect();
    entries.get(&key).copied().unwrap_or(0)
}

async fn try_deploy(cluster: &Cluster, name: &str, settings: &str) -> CommandOutput {
    let settings = format!("clone_check.enabled = false\n{settings}");
    cluster
        .try_deploy_package("host-facts", name, &settings)
        .await
}

async fn run_check(cluster: &Cluster, name: &str, check: &str) -> Value {
    let (client, payload) = (cluster.get_client(), json!(check).to_string());
    client
        .invoke_until_acknowledged(name, check, &payload)
        .await
        .parse_json()
}

async fn start_host(cluster: &Cluster, name: &str, faults: &str) -> ExtraNode {
    let set_faults = |command: &mut Command| {
        command.env("CLONESAFE_FAULTS", faults);
    };
    cluster.allow_error("refused an image");
    cluster.start_extra_node("host", name, set_faults).await
}

async fn wait_for_status(cluster: &Cluster, expected_text: &str) {
    wait_until(expected_text, async || {
        (cluster.run_client(&["status"]).await.stdout).contains(expected_text)
    })
    .await;
}

async fn wait_for_refusal(cluster: &Cluster, host_name: &str, expected_cause: &str) {
    wait_until(expected_cause, async || {
        (cluster.read_log(&format!("extra-{host_name}"))).contains(expected_cause)
    })
    .await;
}

#[tokio::test]
async fn cached_facts_hold_with_more_vector_state_and_another_counter() {
    // After 30 days that the counter has not seen, it is as wrong as another host's.
    let faults = ["hide_vector_state", "backdate_image_30_days"];
    let cluster = Cluster::start_with_faults(&faults).await;
    (try_deploy(&cluster, "calibrated", "env.HAZARD = 'calibration'").await)
        .assert_failure(CALIBRATION_MESSAGE);

    let deployment = try_deploy(&cluster, "facts", "").await;
    if !has_cpu_flags(&["cpuid_fault"]) && has_cpu_flags(&["nonstop_tsc"]) {
        deployment.assert_failure(CALIBRATION_MESSAGE);
        return;
    }
    deployment.assert_success();
    let signal_stack_bytes = read_auxiliary_entry(AT_MINSIGSTKSZ).max(4096);
    for (check, expected) in [
        (
            "clocks",
            json!({"quanta_age_days": 30, "uses_tsc": [false, false]}),
        ),
        ("auxiliary_vector", json!([0, signal_stack_bytes])),
        ("segfault_handler", json!(true)),
    ] {
        assert_eq!(run_check(&cluster, "facts", check).await, expected);
    }
    if has_cpu_flags(&["cpuid_fault", "avx2"]) {
        let _newer_host = start_host(&cluster, "newer", "hide_extended_rseq").await;
        wait_for_status(&cluster, "2 of 2").await;
        cluster.signal_node("host-0", Signal::STOP);
        assert_eq!(run_check(&cluster, "facts", "lazy_binding").await, 0x41);
    }
}

#[tokio::test]
async fn clocks_stop_and_stack_overflows_with_the_facts_of_the_builder() {
    let cluster = Cluster::start_with_faults(&[
        "hide_vector_state",
        "backdate_image_30_days",
        "keep_host_description",
        "skip_tsc_clock_check",
        "skip_segfault_repair",
    ])
    .await;
    try_deploy(&cluster, "facts", "env.LD_BIND_NOW = '1'")
        .await
        .assert_success();
    let expected = json!([AT_RSEQ_FEATURE_SIZE, AT_MINSIGSTKSZ].map(read_auxiliary_entry));
    assert_eq!(
        run_check(&cluster, "facts", "auxiliary_vector").await,
        expected
    );
    if has_cpu_flags(&["nonstop_tsc"]) {
        let expected = json!({"quanta_age_days": 0, "uses_tsc": [true, false]});
        assert_eq!(run_check(&cluster, "facts", "clocks").await, expected);
    }
    if has_cpu_flags(&["cpuid_fault", "avx2"]) {
        assert_eq!(
            run_check(&cluster, "facts", "segfault_handler").await,
            false
        );
        let deployment = try_deploy(&cluster, "overflow", "env.HAZARD = 'lazy_binding'").await;
        deployment.assert_failure("killed by signal 11");
    }
}

#[tokio::test]
async fn what_a_builder_cannot_make_portable_is_refused_by_name() {
    let mut faults = vec!["hide_vector_state", "hide_cpuid_fault"];
    let mut cluster = Cluster::start_with_faults(&faults).await;
    if has_cpu_flags(&["nonstop_tsc"]) {
        (try_deploy(&cluster, "clocks", "").await).assert_failure(CALIBRATION_MESSAGE);
    }
    faults.push("skip_tsc_clock_check");
    cluster.set_faults(&faults);
    cluster.restart_nodes().await;

    let has_extended_rseq = read_auxiliary_entry(AT_RSEQ_FEATURE_SIZE) > 0;
    let settings = match has_extended_rseq {
        true => "env = { HAZARD = 'rseq', GLIBC_TUNABLES = 'glibc.pthread.rseq=0' }",
        false => "",
    };
    try_deploy(&cluster, "facts", settings)
        .await
        .assert_success();
    let _newer_host = start_host(&cluster, "newer", "").await;
    wait_for_refusal(&cluster, "newer", "this host's CPU has more vector state").await;
    if has_extended_rseq {
        let _older_host =
            start_host(&cluster, "older", "hide_vector_state,hide_extended_rseq").await;
        wait_for_refusal(
            &cluster,
            "older",
            "this host's kernel does not accept the image's rseq area",
        )
        .await;
    }
}

#[tokio::test]
async fn host_keeps_its_version_if_it_cannot_run_the_replacement() {
    let cluster = Cluster::create_builder()
        .set_host_count(0)
        .start_cluster()
        .await;
    cluster.allow_error("refused an image");
    let start_small_host = |name, faults| {
        cluster.start_extra_node("host", name, move |command| {
            command
                .env("CLONESAFE_FAULTS", faults)
                .arg("--image-cache-mib=64");
        })
    };
    let deploy_model = async |traffic_options: &[&str]| {
        let options = [&["--env=MODEL_MIB=32"], traffic_options].concat();
        cluster
            .deploy_directory("examples/tokenize", &options)
            .await
    };
    let wait_for_loads = async |host_count| {
        let query = "SELECT count(*) FROM clonesafe.hosts WHERE expires_at > now() AND ready_version_ids <> '{}'";
        wait_until("the hosts hold a version", async || {
            cluster.query_count(query).await == host_count
        })
        .await;
    };
    let checked_host = start_small_host("checked", "hide_popcnt").await;
    let unchecked_host = start_small_host("unchecked", "hide_popcnt,replace_before_check").await;
    deploy_model(&[]).await;
    let _newer_host = start_host(&cluster, "builder", "").await;
    wait_for_loads(3).await;

    // Only the newer host can build version 2, which then needs its CPU features.
    let pauses = [&checked_host, &unchecked_host].map(|host| Pause::stop_process(host.get_pid()));
    deploy_model(&["--no-traffic"]).await;
    drop(pauses);
    wait_for_loads(3).await;
    wait_until("the rollout reaches both older hosts", async || {
        // Half of the hosts, in the order of their names, keep the outgoing version.
        let output = cluster.run_client(&["canary", "tokenize", "2", "5"]).await;
        output.stderr.matches("CPU lacks features").count() == 2
    })
    .await;
    let has_dropped = |name| cluster.read_log(name).contains("dropped an image");
    assert!(
        !has_dropped("extra-checked"),
        "the host dropped its version for one that it refuses"
    );
    assert!(
        has_dropped("extra-unchecked"),
        "the negative control kept its version"
    );
}
