"""Runs the selected scenarios, writes their results as JSON and SVG, and prints a summary."""

from __future__ import annotations

import argparse
import platform
import signal
import sys
from pathlib import Path

from bench.arguments import (
    add_count_option,
    create_parser,
    create_settings,
    parse_command_line,
    parse_file,
)
from bench.plot import draw_plot
from bench.runs import has_failure, run_scenarios
from bench.scenarios import SCENARIOS
from bench.settings import ALL_CPUS, DEFAULT_BINARY, LOAD_SCALE, Document, Settings
from bench.summary import format_failure, format_metrics, select_worst

OPTIONAL_PREFIXES = ("cell", "drift", "fleet", "sql", "warm-ha-recycled")
DEFAULT_SCENARIOS = [name for name in SCENARIOS if not name.startswith(OPTIONAL_PREFIXES)]


def parse_arguments() -> argparse.Namespace:
    parser = create_parser("python3 -m bench", __doc__, SCENARIOS)
    parser.add_argument(
        "scenarios", nargs="*", help=f"default: all but {'*, '.join(OPTIONAL_PREFIXES)}*"
    )
    for option, default, description in [
        ("--runs", 3, "runs of each scenario"),
        ("--trial-seconds", 10, "the duration of each trial of a sustained rate"),
        ("--overload-seconds", Settings.overload_seconds, "the duration of `overload`"),
        ("--drift-seconds", Settings.drift_seconds, "the duration of `drift`"),
    ]:
        add_count_option(parser, option, default, description)
    parser.add_argument("--binary", type=parse_file, default=DEFAULT_BINARY, help="clonesafe")
    for option, description in [
        ("--floor-binary", "a program with the interface of bench/floor.c"),
        ("--criu-binary", "CRIU 4, to compare with its eager and lazy restores (needs root)"),
        ("--mapping-criu-binary", "CRIU 4, patched to map its image instead of reading it"),
    ]:
        parser.add_argument(option, type=parse_file, metavar="PATH", help=description)
    parser.add_argument(
        "--work-directory",
        type=lambda text: Path(text).resolve(),
        default=Settings.work_directory,
        help="holds the clusters' data, so it should be on a real disk (default: target/bench)",
    )
    parser.add_argument("--output", type=Path, help="default: results.json in the work directory")
    return parse_command_line(parser, SCENARIOS)


def format_summary_line(name: str, runs: list[Document]) -> str:
    if failure := format_failure(name, runs):
        return failure
    return format_metrics(name, select_worst([run["metrics"] for run in runs]), has_verdicts=True)


def main() -> int:
    arguments = parse_arguments()
    # Unwinding stops the current cluster and removes its data.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    settings = create_settings(arguments)
    settings.work_directory.mkdir(parents=True, exist_ok=True)
    output_path = arguments.output or settings.work_directory / "results.json"
    scenarios = {name: SCENARIOS[name] for name in arguments.scenarios or DEFAULT_SCENARIOS}
    machine = {"cpu_count": len(ALL_CPUS), "kernel": platform.release(), "load_scale": LOAD_SCALE}
    runs = run_scenarios(scenarios, settings, arguments.runs, output_path, {"machine": machine})
    output_path.with_suffix(".svg").write_text(draw_plot(runs))
    print(f"Worst of {arguments.runs} runs on {len(ALL_CPUS)} cores, {LOAD_SCALE:.0%} load:")
    for name in runs:
        print(format_summary_line(name, runs[name]))
    return int(has_failure(runs))


if __name__ == "__main__":
    sys.exit(main())
