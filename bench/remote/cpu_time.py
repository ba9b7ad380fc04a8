"""The CPU time of each role, for a cluster whose nodes run on this machine."""

from __future__ import annotations

import time
from typing import Callable

from bench.cluster import Cluster
from bench.processes import list_children_by_parent, read_cpu_seconds, read_stat_fields
from bench.remote.target import COLD_FUNCTION, FRAUD_FUNCTION, WARM_FUNCTION, Target
from bench.settings import BenchmarkError, Metrics

IDLE_SAMPLE_SECONDS = 5


def read_role_seconds(cluster: Cluster) -> Metrics:
    """A process belongs to the nearest node among its ancestors."""
    nodes = cluster.read_cluster_file().get("nodes")
    if not nodes:
        raise BenchmarkError("the cluster file lists no nodes; use that of `clonesafe up`")
    supervisor_pid = int(read_stat_fields(cluster.list_pids("gateway")[0])[1])
    nodes.append({"role": "up", "pid": supervisor_pid})
    roles = {node["pid"]: node["role"] for node in nodes}
    children = list_children_by_parent()
    for pid in (pids := [supervisor_pid]):
        for child_pid in children.get(pid, []):
            roles.setdefault(child_pid, roles[pid])
            pids.append(child_pid)
    seconds = dict.fromkeys(sorted(roles.values()), 0.0)
    for pid, role in roles.items():
        seconds[role] += read_cpu_seconds(pid)
    return {"total": sum(seconds.values()), **seconds}


def measure_role_seconds(cluster: Cluster, action: Callable[[], object]) -> Metrics:
    start_seconds = read_role_seconds(cluster)
    action()
    return {role: end - start_seconds[role] for role, end in read_role_seconds(cluster).items()}


def measure_request_cpu(target: Target, name: str, rate: int) -> Metrics:
    cluster, rate = target.cluster, target.scale_load(rate)
    duration = cluster.settings.trial_seconds
    options = f"--rate {rate} --connections {target.scale_load(200)} --duration"
    # This creates the slots and the workers.
    cluster.send_load(name, f"{options} 1s")
    seconds = measure_role_seconds(
        cluster, lambda: cluster.send_load(name, f"{options} {duration}s")
    )
    return {f"{role}_us": 1e6 * value / (rate * duration) for role, value in seconds.items()}


def measure_cold_cpu(target: Target) -> Metrics:
    """CPU time for each of 2,000 cold requests/s, by role"""
    return measure_request_cpu(target, COLD_FUNCTION, 2000)


def measure_warm_cpu(target: Target) -> Metrics:
    """CPU time for each of 8,000 warm requests/s, by role"""
    return measure_request_cpu(target, WARM_FUNCTION, 8000)


def measure_fraud_cpu(target: Target) -> Metrics:
    """CPU time for each of 200 cold requests/s to `examples/fraud-python`, by role"""
    return measure_request_cpu(target, FRAUD_FUNCTION, 200)


def measure_idle_cpu(target: Target) -> Metrics:
    """The cores that an idle cluster uses, by role"""
    # Hosts prepare a new image's spare slots.
    time.sleep(IDLE_SAMPLE_SECONDS)
    seconds = measure_role_seconds(target.cluster, lambda: time.sleep(IDLE_SAMPLE_SECONDS))
    return {f"{role}_cores": value / IDLE_SAMPLE_SECONDS for role, value in seconds.items()}
