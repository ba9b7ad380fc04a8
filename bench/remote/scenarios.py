"""The scenarios by name, in their default order. A docstring is the scenario's help text."""

from __future__ import annotations

import math
import time
from typing import Callable

from bench.remote import cpu_time
from bench.remote.target import (
    COLD_FUNCTION,
    DELAYED_FUNCTION,
    FRAUD_FUNCTION,
    PYTHON_FUNCTION,
    WARM_FUNCTION,
    Target,
)
from bench.scenarios.latency import IDLE_SECONDS, summarize_burst
from bench.scenarios.throughput import WARM_P99_LIMIT_MS, measure_peak_rate, run_rate_trial
from bench.settings import BenchmarkError, Metrics

CLOSED_LOOP_CLIENT_COUNT = 1500
P99_LIMIT_MS = 250
RATE_STEP = 1.3
# A smaller difference between two round-trip times is mostly noise.
MIN_ADDED_DELAY_MS = 2


def send_burst(target: Target, name: str, connection_options: str = "--new-connections") -> Metrics:
    time.sleep(IDLE_SECONDS)
    background = f"--background {WARM_FUNCTION} --background-rate {target.scale_load(1000)}"
    options = f"--burst {target.scale_load(5000)} {background} --duplicates 5 --window 100ms"
    return summarize_burst(*target.cluster.send_load(name, f"{options} {connection_options}"))


def measure_burst(target: Target) -> Metrics:
    """5,000 resumes in 1 s, each on a new connection, over 1,000 warm requests/s; 5% retries"""
    return send_burst(target, COLD_FUNCTION)


def measure_python_burst(target: Target) -> Metrics:
    """As `burst`, with resumes of `examples/tokenize-python`"""
    return send_burst(target, PYTHON_FUNCTION)


def measure_fraud_burst(target: Target) -> Metrics:
    """As `burst`, with resumes of `examples/fraud-python`"""
    return send_burst(target, FRAUD_FUNCTION)


def measure_pooled_burst(target: Target) -> Metrics:
    """As `burst`, but a request opens a connection only if none is idle"""
    return send_burst(target, COLD_FUNCTION, f"--connections {target.scale_load(100)}")


def measure_idle_request(target: Target) -> Metrics:
    """One cold request at a time, by phase"""
    return send_idle_requests(target, COLD_FUNCTION)


def measure_idle_fraud_request(target: Target) -> Metrics:
    """As `idle`, with resumes of `examples/fraud-python`"""
    return send_idle_requests(target, FRAUD_FUNCTION)


def send_idle_requests(target: Target, name: str) -> Metrics:
    options = f"--sequential {target.scale_load(100)} --pause 10ms"
    [report] = target.cluster.send_load(name, options)
    metrics = {
        "request_p50_ms": report["latency"]["p50_ms"],
        **{f"{name}_ms": phase["p50_ms"] for name, phase in report["phases"].items()},
        "round_trip_ms": target.measure_round_trip_ms(),
    }
    if undelayed := target.undelayed_metrics:
        added_latency_ms, added_delay_ms = (
            metrics[name] - undelayed[name] for name in ("request_p50_ms", "round_trip_ms")
        )
        if added_delay_ms < MIN_ADDED_DELAY_MS:
            raise BenchmarkError(
                f"a round trip takes {added_delay_ms:.1f} ms longer than in --undelayed-results; "
                f"expected at least {MIN_ADDED_DELAY_MS} ms"
            )
        metrics["round_trip_count"] = added_latency_ms / added_delay_ms
    return metrics


def measure_duplicates(target: Target) -> Metrics:
    """The p99 of 1,500 new warm requests/s beside 20% duplicates, against none"""
    rate = f"--rate {target.scale_load(1500)} --connections {target.scale_load(500)}"
    # Otherwise only the first trial would wait for resumes.
    target.cluster.send_load(WARM_FUNCTION, f"{rate} --duration 1s --duplicates 20")
    options = f"{rate} --duration {target.cluster.settings.trial_seconds}s --duplicates"
    [plain] = target.cluster.send_load(WARM_FUNCTION, f"{options} 0")
    [mixed] = target.cluster.send_load(WARM_FUNCTION, f"{options} 20")
    return {
        "p99_ratio": mixed["latency"]["p99_ms"] / plain["latency"]["p99_ms"],
        "p99_with_ms": mixed["latency"]["p99_ms"],
        "p99_without_ms": plain["latency"]["p99_ms"],
    }


def measure_scale_up(target: Target) -> Metrics:
    """A burst of 3,000 on a reusable function that has no worker, and whose handler waits 200 ms"""
    target.deploy_delayed_function()
    try:
        target.wait_for_rollout(DELAYED_FUNCTION)
        # Hosts prepare the new image's spare slots.
        time.sleep(1)
        options = f"--burst {target.scale_load(3000)} --window 100ms"
        [report] = target.cluster.send_load(DELAYED_FUNCTION, options)
    finally:
        # Its image would keep a share of the spare slots in the other scenarios.
        target.cluster.run_command("delete", DELAYED_FUNCTION)
    return {
        "client_p50_ms": report["latency"]["p50_ms"],
        "client_p99_ms": report["latency"]["p99_ms"],
        "resumes": report["cold_count"],
        "refusals": report["refusal_count"],
    }


def bisect_sustained_rate(target: Target, name: str, p99_limit_ms: int = P99_LIMIT_MS) -> Metrics:
    """Returns the highest rate that passed one of `trial_count` trials, or 0."""
    rate = peak_rate = measure_peak_rate(
        target.cluster, name, target.scale_load(CLOSED_LOOP_CLIENT_COUNT)
    )
    passed_rate, failed_rate = 0.0, math.inf
    for _ in range(target.trial_count):
        # Enough that no request within the limit waits for a TLS handshake.
        options = f"--connections {math.ceil(rate * p99_limit_ms / 1000)}"
        if run_rate_trial(target.cluster, name, rate, p99_limit_ms, options):
            passed_rate, rate = rate, rate * RATE_STEP
        else:
            failed_rate, rate = rate, rate / RATE_STEP
        if passed_rate > 0 and failed_rate < math.inf:
            rate = math.sqrt(passed_rate * failed_rate)
    return {"rate_per_s": round(passed_rate), "closed_loop_per_s": peak_rate}


def measure_cold_rate(target: Target) -> Metrics:
    """Sustained resumes/s"""
    return bisect_sustained_rate(target, COLD_FUNCTION)


def measure_warm_rate(target: Target) -> Metrics:
    """Sustained warm commits/s"""
    return bisect_sustained_rate(target, WARM_FUNCTION)


def measure_low_latency_rate(target: Target) -> Metrics:
    """As `warm-rate`, with p99 under 25 ms"""
    return bisect_sustained_rate(target, WARM_FUNCTION, WARM_P99_LIMIT_MS)


SCENARIOS: dict[str, Callable[[Target], Metrics]] = {
    "burst": measure_burst,
    "burst-pooled": measure_pooled_burst,
    "burst-fraud": measure_fraud_burst,
    "burst-python": measure_python_burst,
    "idle": measure_idle_request,
    "idle-fraud": measure_idle_fraud_request,
    "duplicates": measure_duplicates,
    "scale-up": measure_scale_up,
    "cold-rate": measure_cold_rate,
    "warm-rate": measure_warm_rate,
    "warm-25ms": measure_low_latency_rate,
    "cpu-idle": cpu_time.measure_idle_cpu,
    "cpu-cold": cpu_time.measure_cold_cpu,
    "cpu-warm": cpu_time.measure_warm_cpu,
    "cpu-fraud": cpu_time.measure_fraud_cpu,
}
