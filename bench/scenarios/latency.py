"""The time and the memory of a resume, on an idle cluster and in a burst."""

from __future__ import annotations

import time

from bench import processes
from bench.cluster import FRAUD_PYTHON, TOKENIZE, TOKENIZE_PYTHON, Cluster, start_cluster
from bench.peers import compare_with_peers, measure_peers
from bench.settings import ALL_CPUS, BenchmarkError, Document, Metrics, Settings, scale_load

IDLE_SECONDS = 3
MANY_READ_COUNT = 2000
IMAGE_SIZES_MIB = (64, 512, 2048, 10240)


def send_idle_requests(cluster: Cluster, name: str, options: str = "") -> Document:
    time.sleep(1)
    [report] = cluster.send_load(name, f"--sequential 300 --pause 10ms {options}")
    return report


def measure_worker_memory(cluster: Cluster, name: str, options: str = "") -> float:
    """Returns the private MiB of the worker that one request to `name` leaves idle."""
    time.sleep(1)
    host_pids = cluster.list_pids("host")
    previous_pids = set(processes.list_tree(host_pids))
    cluster.send_load(name, f"--sequential 1 {options}")
    # A worker is the child of its slot's launcher, so no process is deeper in the tree.
    worker_pids = set(processes.list_levels(host_pids)[-1]) - previous_pids
    if len(worker_pids) != 1:
        raise BenchmarkError(f"expected one new worker of {name}, found {sorted(worker_pids)}")
    return processes.read_private_mib(worker_pids.pop())


def measure_function(
    settings: Settings, directory: str, options: str = "", **environment: int
) -> Metrics:
    with start_cluster(settings) as cluster:
        cluster.deploy_function("cold", directory, is_cold=True, **environment)
        report = send_idle_requests(cluster, "cold", options)
        cluster.deploy_function("warm", directory, is_cold=False, **environment)
        return {
            "resume_p50_ms": report["phases"]["resume"]["p50_ms"],
            "resume_p99_ms": report["phases"]["resume"]["p99_ms"],
            "request_p50_ms": report["latency"]["p50_ms"],
            "private_mib": measure_worker_memory(cluster, "warm", options),
        }


def measure_burst(settings: Settings) -> Metrics:
    """The first burst after idle: 5,000 resumes in 1 s over 1,000 warm requests/s"""
    return measure_first_burst(settings, TOKENIZE, IDLE_SECONDS)


def measure_python_burst(settings: Settings) -> Metrics:
    """As `burst`, with resumes of `examples/tokenize-python`"""
    return measure_first_burst(settings, TOKENIZE_PYTHON, IDLE_SECONDS)


def measure_fraud_burst(settings: Settings) -> Metrics:
    """As `burst`, with resumes of `examples/fraud-python`"""
    return measure_first_burst(settings, FRAUD_PYTHON, IDLE_SECONDS)


def measure_unprepared_burst(settings: Settings) -> Metrics:
    """As `burst`, straight after the deploy and with one spare slot"""
    return measure_first_burst(settings, TOKENIZE, 0, "--spare-slots=1")


def measure_first_burst(
    settings: Settings, directory: str, idle_seconds: int, *cluster_options: str
) -> Metrics:
    with start_cluster(settings, *cluster_options) as cluster:
        cluster.deploy_function("warm", is_cold=False)
        cluster.deploy_function("cold", directory, is_cold=True)
        time.sleep(idle_seconds)
        background = f"--background warm --background-rate {scale_load(1000)}"
        options = f"--burst {scale_load(5000)} {background} --window 100ms"
        cold, warm = cluster.send_load("cold", options)
        cluster.audit_outputs()
    return summarize_burst(cold, warm)


def summarize_burst(cold: Document, warm: Document) -> Metrics:
    return {
        "client_p50_ms": cold["latency"]["p50_ms"],
        "client_p99_ms": cold["latency"]["p99_ms"],
        "resume_p50_ms": cold["phases"]["resume"]["p50_ms"],
        "resume_p99_ms": cold["phases"]["resume"]["p99_ms"],
        "warm_p99_ms": warm["latency"]["p99_ms"],
        "refusals": cold["refusal_count"] + warm["refusal_count"],
    }


def measure_idle_resume(settings: Settings) -> Metrics:
    """One resume at a time, and a worker's private memory after a request"""
    return measure_function(settings, TOKENIZE)


def measure_cold_request(settings: Settings) -> Metrics:
    """One cold request at a time with 2,000 reads of the model, by phase"""
    with start_cluster(settings) as cluster:
        cluster.deploy_function("cold", is_cold=True, MODEL_READ_COUNT=MANY_READ_COUNT)
        report = send_idle_requests(cluster, "cold")
    request_ms = report["latency"]["p50_ms"]
    peers = measure_peers(settings, MANY_READ_COUNT, ALL_CPUS, concurrency=1)
    return {
        "request_p50_ms": request_ms,
        **{f"{name}_ms": phase["p50_ms"] for name, phase in report["phases"].items()},
        **compare_with_peers("p50_ms", request_ms, peers),
    }


def measure_python_example(settings: Settings) -> Metrics:
    """As `idle`, for the Python example"""
    return measure_function(settings, TOKENIZE_PYTHON)


def measure_aws_runtimes(settings: Settings) -> Metrics:
    """As `idle`, for the unmodified AWS runtimes for Rust and Python"""
    options = "--payload {} --unique-field"
    results = {
        "rust": measure_function(
            settings, "tests/functions/aws-rust", f"{options} /stored_generator", RESEED=1
        ),
        "python": measure_function(settings, "tests/functions/aws-python", f"{options} /random"),
    }
    return {
        f"{language}_{name}": metrics[name]
        for language, metrics in results.items()
        for name in ("resume_p50_ms", "request_p50_ms", "private_mib")
    }


def measure_image_sizes(settings: Settings) -> Metrics:
    """The idle resume with models from 64 MiB to 10 GiB (needs 35 GiB of memory)"""
    metrics = {}
    for size_mib in IMAGE_SIZES_MIB:
        with start_cluster(settings) as cluster:
            cluster.deploy_function("cold", is_cold=True, MODEL_MIB=size_mib)
            report = send_idle_requests(cluster, "cold")
        metrics[f"resume_{size_mib}_ms"] = report["phases"]["resume"]["p50_ms"]
        metrics[f"request_{size_mib}_ms"] = report["latency"]["p50_ms"]
    return metrics
