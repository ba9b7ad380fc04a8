"""Reduces the runs to the worst value of each metric, and compares that with its targets."""

from __future__ import annotations

from bench.settings import LOAD_SCALE, Document, Metrics

HIGHER_IS_BETTER_SUFFIXES = ("_per_s", "_percent", "_speedup", "_workers")
# The requirement ("must") and the goal of a metric. Those of rates apply to 32 cores.
TARGETS: dict[tuple[str, str], tuple[float, float]] = {
    ("burst", "client_p99_ms"): (500, 50),
    ("burst", "resume_p99_ms"): (200, 20),
    ("burst", "refusals"): (0, 0),
    ("burst-no-spare", "client_p99_ms"): (500, 50),
    ("idle", "resume_p50_ms"): (10, 2),
    ("idle", "private_mib"): (4, 1),
    ("cold", "request_p50_ms"): (12, 6),
    ("sustained-8", "rate_per_s"): (600, 1000),
    ("sustained-all", "rate_per_s"): (5000, 7500),
    ("python", "request_p50_ms"): (50, 15),
    ("python", "private_mib"): (32, 10),
    ("warm-ha", "rate_per_s"): (10_000, 30_000),
    ("warm-ha-recycled", "rate_per_s"): (10_000, 30_000),
    ("messages", "delivered_percent"): (35, 50),
    ("messages", "commit_to_commit_p99_ms"): (250, 50),
    ("messages", "feed_p99_ms"): (250, 50),
    ("messages", "with_backlog_percent"): (80, 100),
    ("messages", "due_backlog_p99_ratio"): (2, 1.2),
    ("drift", "refusals"): (0, 0),
    ("spike", "goodput_percent"): (90, 90),
    ("overload", "goodput_percent"): (90, 90),
    ("failover", "kill_primary_p99_ms"): (500, 250),
    ("failover", "kill_primary_refusals"): (0, 0),
    ("failover", "pause_primary_gap_ms"): (1000, 500),
    ("failover", "restart_primary_gap_ms"): (500, 200),
    ("failover", "restart_primary_retries"): (0, 0),
    **{
        ("node-kills", f"kill_{role}_p99_ms"): (200, 100)
        for role in ("standby", "host", "gateway", "lease", "ledger")
    },
}


def select_worst(runs: list[Metrics]) -> Metrics:
    return {
        name: (min if name.endswith(HIGHER_IS_BETTER_SUFFIXES) else max)(run[name] for run in runs)
        for name in runs[0]
        if all(name in run for run in runs)
    }


def format_verdict(scenario: str, name: str, value: float) -> str:
    if (scenario, name) not in TARGETS:
        return ""
    scale = LOAD_SCALE if name.endswith("_per_s") else 1
    sign = -1 if name.endswith(HIGHER_IS_BETTER_SUFFIXES) else 1
    must, goal = (sign * value <= sign * scale * target for target in TARGETS[scenario, name])
    return "[goal]" if goal else "[must]" if must else "[MISS]"


def format_number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def format_metrics(scenario: str, metrics: Metrics, *, has_verdicts: bool = False) -> str:
    fields = (
        f"{name}={format_number(value)}{format_verdict(scenario, name, value) * has_verdicts}"
        for name, value in metrics.items()
    )
    return f"{scenario}: {' '.join(fields)}"


def format_failure(scenario: str, runs: list[Document]) -> str | None:
    errors = [run["error"] for run in runs if "error" in run]
    if not errors:
        return None
    return f"{scenario}: FAILED in {len(errors)} runs: {' '.join(errors[0].split())[-200:]}"


def format_table(runs_by_scenario: dict[str, list[Document]]) -> str:
    """Returns a row for each metric, with its worst value and the value of each run."""
    lines = [f"{'scenario':14}{'metric':20}{'worst':>7} |    runs"]
    for scenario, runs in runs_by_scenario.items():
        if failure := format_failure(scenario, runs):
            lines.append(failure)
            continue
        for name, worst in select_worst([run["metrics"] for run in runs]).items():
            values = "".join(f"{format_number(run['metrics'][name]):>8}" for run in runs)
            lines.append(f"{scenario:14}{name:20}{format_number(worst):>7} |{values}")
    return "\n".join(lines)


def format_workload(report: Document) -> str:
    """Returns the counts, and p50/p99 in milliseconds of each duration, on one line."""
    durations = {
        "client": report["latency"],
        "429": report["refusal_latency"],
        "duplicate": report.get("duplicate_latency"),
        "send": report["send_delay"],
        **report["phases"],
    }
    fields = (
        f"{name} {format_number(row['p50_ms'])}/{format_number(row['p99_ms'])}"
        for name, row in durations.items()
        if row and row["count"] > 0
    )
    counts = f"{report['cold_count']} cold, {report['refusal_count']} refused"
    return f"{report['function_name']} {report['traffic']} ({counts}): {', '.join(fields)}"
