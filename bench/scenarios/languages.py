"""The Java and Node examples, beside the Python one."""

from __future__ import annotations

import time

from bench import processes
from bench.cluster import TOKENIZE_PYTHON, Cluster, start_cluster
from bench.scenarios.latency import IDLE_SECONDS, send_idle_requests
from bench.settings import Metrics, Settings, scale_load


def read_host_cpu_seconds(cluster: Cluster) -> float:
    return sum(map(processes.read_cpu_seconds, processes.list_tree(cluster.list_pids("host"))))


def measure_example(settings: Settings, directory: str) -> Metrics:
    """`cpu_ms` is that of the hosts and their workers, for a cold request after the burst."""
    with start_cluster(settings) as cluster:
        cluster.deploy_function("cold", directory, is_cold=True)
        time.sleep(IDLE_SECONDS)
        [burst] = cluster.send_load("cold", f"--burst {scale_load(1000)}")
        time.sleep(IDLE_SECONDS)
        start_seconds = read_host_cpu_seconds(cluster)
        idle = send_idle_requests(cluster, "cold")
        cpu_seconds = read_host_cpu_seconds(cluster) - start_seconds
        cluster.audit_outputs()
    return {
        "client_p99_ms": burst["latency"]["p99_ms"],
        "resume_p99_ms": burst["phases"]["resume"]["p99_ms"],
        "refusals": burst["refusal_count"],
        "idle_resume_p50_ms": idle["phases"]["resume"]["p50_ms"],
        "cpu_ms": 1000 * cpu_seconds / idle["acknowledged_count"],
    }


def compare_with_python(settings: Settings, directory: str) -> Metrics:
    metrics = measure_example(settings, directory)
    python_cpu_ms = measure_example(settings, TOKENIZE_PYTHON)["cpu_ms"]
    return {**metrics, "cpu_ratio_to_python": metrics["cpu_ms"] / python_cpu_ms}


def measure_java_burst(settings: Settings) -> Metrics:
    """A burst of 1,000 resumes of the Java example, and a cold request's CPU time"""
    return compare_with_python(settings, "examples/tokenize-java")


def measure_node_burst(settings: Settings) -> Metrics:
    """As `java`, for the Node example"""
    return compare_with_python(settings, "examples/tokenize-node")
