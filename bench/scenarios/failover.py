"""What clients see when the primary or another node fails under load."""

from __future__ import annotations

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM, Signals
from statistics import median

from bench.cluster import Cluster, start_cluster
from bench.processes import list_tree
from bench.settings import BenchmarkError, Document, Metrics, Settings, scale_load

COLD_RATE = 3000
WARM_RATE = 1000
LOAD_SECONDS = 10
FAULT_SECOND = 4
PAUSE_SECONDS = 3
RECOVERY_TIMEOUT_SECONDS = 180
# A member that has just started allows its primary a longer silence.
SETTLING_SECONDS = 12
OTHER_ROLES = ("standby", "host", "gateway", "lease", "ledger")


def wait_for_primary_index(cluster: Cluster) -> int:
    """Returns the primary's index once both standbys have caught up."""
    config_path = cluster.directory / "replication.json"
    command = [str(cluster.settings.binary), "database", "status", f"--config={config_path}"]
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        output = subprocess.run(command, capture_output=True, text=True).stdout
        if output.count(": standby, trusted") == 2 and ": primary" in output:
            return output.partition(": primary")[0].count("\n")
        time.sleep(0.2)
    raise BenchmarkError(f"the members have not caught up in {RECOVERY_TIMEOUT_SECONDS} s")


def send_signal(pids: list[int], signal: Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal)


def inject_fault(pid: int, fault: str) -> None:
    """`up` starts the process again after a kill or a restart."""
    if fault == "restart":
        return os.kill(pid, SIGTERM)
    pids = list_tree([pid])
    # No process may react to the death of another.
    send_signal(pids, SIGSTOP)
    try:
        time.sleep(PAUSE_SECONDS if fault == "pause" else 0)
    finally:
        send_signal(pids, SIGCONT if fault == "pause" else SIGKILL)


def count_slow_seconds(report: Document) -> int:
    """Returns the number of seconds whose p99 is over twice that before the fault."""
    values = [window["latency"]["p99_ms"] for window in report["windows"]]
    usual_ms = median(values[: FAULT_SECOND - 1])
    return sum(value > 2 * usual_ms for value in values[FAULT_SECOND - 1 :])


def summarize_fault(reports: list[Document]) -> Metrics:
    # The load generator's start shifts the fault into the previous window.
    windows = [report["windows"][FAULT_SECOND - 1 :] for report in reports]
    return {
        "p99_ms": max(window["latency"]["p99_ms"] for rows in windows for window in rows),
        "gap_ms": min(max(window["commit_gap_ms"] for window in rows) for rows in windows),
        "slow_s": max(map(count_slow_seconds, reports)),
        "refusals": sum(report["refusal_count"] for report in reports),
        "retries": sum(report["retry_count"] for report in reports),
    }


def measure_fault(cluster: Cluster, role: str, fault: str) -> Metrics:
    primary_index = wait_for_primary_index(cluster)
    if (role, fault) == ("primary", "pause"):
        time.sleep(SETTLING_SECONDS)
    agent_pids = cluster.list_pids("database-agent")
    member_pids = {"primary": agent_pids[primary_index], "standby": agent_pids[primary_index - 1]}
    pid = member_pids.get(role) or cluster.list_pids(role)[0]
    background = f"--background warm --background-rate {scale_load(WARM_RATE)}"
    options = f"--rate {scale_load(COLD_RATE)} {background} --duration {LOAD_SECONDS}s --window 1s"
    with ThreadPoolExecutor() as executor:
        load = executor.submit(cluster.send_load, "cold", options)
        time.sleep(FAULT_SECOND)
        cluster.settings.details.append({"fault": f"{fault} {role}", "unix_s": time.time()})
        inject_fault(pid, fault)
        reports = load.result()
    metrics = summarize_fault(reports)
    return {f"{fault}_{role}_{name}": value for name, value in metrics.items()}


def measure_faults(settings: Settings, faults: list[tuple[str, str]]) -> Metrics:
    metrics: Metrics = {}
    with start_cluster(settings, "--ha", "--hosts=3") as cluster:
        cluster.deploy_function("cold", is_cold=True, MODEL_MIB=64)
        cluster.deploy_function("warm", is_cold=False, MODEL_MIB=64)
        for role, fault in faults:
            metrics.update(measure_fault(cluster, role, fault))
        cluster.audit_outputs()
    return metrics


def measure_failover(settings: Settings) -> Metrics:
    """The primary's kill, pause and restart under 3,000 resumes/s and 1,000 warm requests/s"""
    return measure_faults(settings, [("primary", fault) for fault in ("kill", "pause", "restart")])


def measure_node_kills(settings: Settings) -> Metrics:
    """The kill of a standby, host, gateway, lease node and ledger node under that load"""
    return measure_faults(settings, [(role, "kill") for role in OTHER_ROLES])


def measure_node_pauses(settings: Settings) -> Metrics:
    """The same with pauses, which close no connection, like the loss of a machine"""
    return measure_faults(settings, [(role, "pause") for role in OTHER_ROLES])
