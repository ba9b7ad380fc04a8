"""Runs scenarios in turn, and records each result or failure."""

from __future__ import annotations

import json
import os
import sys
from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path
from typing import Callable

from bench.processes import read_steal_seconds
from bench.settings import BenchmarkError, Document, Metrics, Settings
from bench.summary import format_metrics

Scenario = Callable[[Settings], Metrics]


def run_scenario(name: str, scenario: Scenario, settings: Settings) -> Document:
    settings = replace(settings, details=[])
    run: Document = {"load_average": os.getloadavg()[0], "details": settings.details}
    # The writeback of a build, or of the previous scenario, would stall this one's commits.
    os.sync()
    start_steal_seconds = read_steal_seconds()
    try:
        run["metrics"] = scenario(settings)
        print(format_metrics(name, run["metrics"]), file=sys.stderr)
    except BenchmarkError as error:
        run["error"] = str(error)
        print(f"{name}: {error}", file=sys.stderr)
    run["steal_seconds"] = read_steal_seconds() - start_steal_seconds
    return run


def run_scenarios(
    scenarios: Mapping[str, Scenario],
    settings: Settings,
    run_count: int,
    output_path: Path,
    header: Document,
    prepare_run: Callable[[], None] = lambda: None,
) -> dict[str, list[Document]]:
    """Rewrites `output_path` after each scenario, with `header` and the runs so far."""
    runs: dict[str, list[Document]] = {name: [] for name in scenarios}
    output_path.parent.mkdir(parents=True, exist_ok=True)
    for _ in range(run_count):
        prepare_run()
        for name, scenario in scenarios.items():
            runs[name].append(run_scenario(name, scenario, settings))
            output_path.write_text(json.dumps({**header, "scenarios": runs}))
    return runs


def has_failure(runs: dict[str, list[Document]]) -> bool:
    return any("error" in run for name in runs for run in runs[name])
