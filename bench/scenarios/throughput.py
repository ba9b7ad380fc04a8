"""The highest rates that the cluster sustains, and its behavior above them."""

from __future__ import annotations

import os
import subprocess
import time
from contextlib import ExitStack

from bench.cluster import Cluster, start_cluster
from bench.monitor import monitor_cluster
from bench.peers import compare_with_peers, measure_peers
from bench.scenarios.latency import IDLE_SECONDS, MANY_READ_COUNT
from bench.settings import ALL_CPUS, BenchmarkError, Metrics, Settings, scale_load

DEFAULT_READ_COUNT = 256
# In a trial of 10 s, a rate 2.5% above the capacity builds a queue this long.
COLD_P99_LIMIT_MS = 250
WARM_P99_LIMIT_MS = 25
RATE_STEP = 0.85
MAX_TRIAL_COUNT = 12
BUSY_PROCESSES_PER_CPU = 8
# With fewer closed-loop clients, their latency limits the rate before the cores do.
CLIENTS_PER_CPU = 32
# A member recycles WAL segments, of 16 MiB each, once it has the 4 GB that it keeps for standbys
# and the 2 GB between checkpoints.
FILL_WAL_STATEMENT = """DO $$ BEGIN FOR index IN 1..400 LOOP
    PERFORM pg_logical_emit_message(true, 'bench', ''), pg_switch_wal();
    COMMIT;
END LOOP; END $$"""


def measure_peak_rate(cluster: Cluster, name: str, concurrency: int) -> float:
    """Returns the closed-loop rate. A first pass creates slots and sizes the second to 3 s."""
    request_count = 10 * concurrency
    for _ in range(2):
        options = f"--sequential {request_count} --concurrency {concurrency}"
        [report] = cluster.send_load(name, options)
        rate: float = report["acknowledged_count"] / report["duration_s"]
        request_count = round(3 * rate)
    return rate


def run_rate_trial(
    cluster: Cluster, name: str, rate: float, p99_limit_ms: float, options: str = ""
) -> Metrics | None:
    """Returns `None` after a refusal, or if p99 is not under `p99_limit_ms`."""
    traffic = f"--rate {max(1, round(rate))} --duration {cluster.settings.trial_seconds}s"
    [report] = cluster.send_load(name, f"{traffic} --accept-refusals {options}")
    p99_ms = report["latency"]["p99_ms"]
    if report["refusal_count"] > 0 or p99_ms >= p99_limit_ms:
        return None
    return {"rate_per_s": round(rate), "p99_ms": p99_ms}


def find_sustained_rate(
    cluster: Cluster, name: str, concurrency: int, p99_limit_ms: float
) -> Metrics:
    """Finds the highest open-loop rate without a refusal and with p99 under `p99_limit_ms`."""
    peak_rate = measure_peak_rate(cluster, name, concurrency)

    def run_trial(rate: float) -> Metrics | None:
        metrics = run_rate_trial(cluster, name, rate, p99_limit_ms)
        return metrics and {**metrics, "closed_loop_per_s": peak_rate}

    for trial_index in range(MAX_TRIAL_COUNT):
        rate = peak_rate * RATE_STEP**trial_index
        if metrics := run_trial(rate):
            return run_trial(rate / RATE_STEP**0.5) or metrics
    raise BenchmarkError(f"p99 of {name} is above {p99_limit_ms} ms even at {rate:.0f} requests/s")


def measure_cold_rate_on(settings: Settings, cpus: list[int], read_count: int) -> Metrics:
    with start_cluster(settings, host_cpus=cpus) as cluster:
        cluster.deploy_function("cold", is_cold=True, MODEL_READ_COUNT=read_count)
        concurrency = CLIENTS_PER_CPU * len(cpus)
        metrics = find_sustained_rate(cluster, "cold", concurrency, COLD_P99_LIMIT_MS)
    peers = measure_peers(settings, read_count, cpus, concurrency=len(cpus))
    return {**metrics, **compare_with_peers("rate_per_s", metrics["rate_per_s"], peers)}


def measure_confined_cold_rate(settings: Settings) -> Metrics:
    """Sustained cold requests/s with 2,000 reads, with the host and its workers on 8 cores"""
    return measure_cold_rate_on(settings, ALL_CPUS[: scale_load(8)], MANY_READ_COUNT)


def measure_cold_rate(settings: Settings) -> Metrics:
    """Sustained cold requests/s on all cores"""
    return measure_cold_rate_on(settings, ALL_CPUS, DEFAULT_READ_COUNT)


def measure_warm_rate(settings: Settings) -> Metrics:
    """Warm commits/s with p99 under 25 ms, with `--ha`"""
    with start_cluster(settings, "--ha") as cluster:
        cluster.deploy_function("warm", is_cold=False)
        return find_sustained_rate(cluster, "warm", scale_load(512), WARM_P99_LIMIT_MS)


def fill_wal(cluster: Cluster) -> None:
    """Makes the primary use as many WAL segments as 3 million commits do."""
    command = ["psql", "-Xqc", FILL_WAL_STATEMENT, cluster.read_cluster_file()["database_url"]]
    subprocess.run(command, check=True)


def measure_warm_rate_with_recycled_wal(settings: Settings) -> Metrics:
    """As `warm-ha`, once the members recycle their WAL (needs 25 GB of disk)"""
    with start_cluster(settings, "--ha") as cluster:
        fill_wal(cluster)
        cluster.deploy_function("warm", is_cold=False)
        return find_sustained_rate(cluster, "warm", scale_load(512), WARM_P99_LIMIT_MS)


def send_excess_load(cluster: Cluster, options: str) -> Metrics:
    """Sends load without retries, and then at once 1,000 resumes/s to time the recovery."""
    with monitor_cluster(cluster, interval_s=2) as samples:
        # Queued requests hold their connections, and opening more would count as latency.
        connections = f"--connections {scale_load(15_000)}"
        [report] = cluster.send_load(
            "cold", f"{options} {connections} --accept-refusals --window 1s"
        )
    [recovery] = cluster.send_load("cold", f"--rate {scale_load(1000)} --duration 1s")
    return {
        "goodput_per_s": report["acknowledged_count"] / report["duration_s"],
        "refusals": report["refusal_count"],
        "refusal_p50_ms": report["refusal_latency"]["p50_ms"],
        "refusal_p99_ms": report["refusal_latency"]["p99_ms"],
        "client_p99_ms": report["latency"]["p99_ms"],
        "peak_mib": max(sample["memory_mib"] for sample in samples),
        "recovery_p99_ms": recovery["latency"]["p99_ms"],
    }


def measure_spike(settings: Settings) -> Metrics:
    """20,000 resumes in one second after idle"""
    with start_cluster(settings) as cluster:
        cluster.deploy_function("cold", is_cold=True)
        time.sleep(IDLE_SECONDS)
        metrics = send_excess_load(cluster, f"--burst {scale_load(20_000)}")
        peak_rate = measure_peak_rate(cluster, "cold", CLIENTS_PER_CPU * len(ALL_CPUS))
        cluster.audit_outputs()
    return {"goodput_percent": 100 * metrics["goodput_per_s"] / peak_rate, **metrics}


def measure_overload(settings: Settings) -> Metrics:
    """Twice the peak rate of resumes for a minute"""
    with start_cluster(settings) as cluster:
        cluster.deploy_function("cold", is_cold=True)
        peak_rate = measure_peak_rate(cluster, "cold", CLIENTS_PER_CPU * len(ALL_CPUS))
        options = f"--rate {round(2 * peak_rate)} --duration {settings.overload_seconds}s"
        metrics = send_excess_load(cluster, options)
    return {"goodput_percent": 100 * metrics["goodput_per_s"] / peak_rate, **metrics}


def measure_starvation(settings: Settings) -> Metrics:
    """1,000 resumes/s beside eight busy processes for each core, and the recovery afterwards"""
    with start_cluster(settings) as cluster:
        cluster.deploy_function("cold", is_cold=True)
        rate = f"--rate {scale_load(1000)}"
        # The processes start together and die together, because each step is slow once they run.
        command = ["sh", "-c", "read line; while :; do :; done"]
        with ExitStack() as stack:
            reader, writer = (
                stack.enter_context(open(fd, mode)) for fd, mode in zip(os.pipe(), "rw")
            )
            busy_processes = [
                stack.enter_context(subprocess.Popen(command, stdin=reader))
                for _ in range(BUSY_PROCESSES_PER_CPU * len(ALL_CPUS))
            ]
            for process in busy_processes:
                stack.callback(process.kill)
            writer.close()
            duration = f"--duration {settings.trial_seconds}s"
            [starved] = cluster.send_load("cold", f"{rate} {duration} --accept-refusals")
        [recovery] = cluster.send_load("cold", f"{rate} --duration 1s")
    return {
        "goodput_per_s": starved["acknowledged_count"] / starved["duration_s"],
        "refusals": starved["refusal_count"],
        "recovery_p99_ms": recovery["latency"]["p99_ms"],
        "recovery_refusals": recovery["refusal_count"],
    }
