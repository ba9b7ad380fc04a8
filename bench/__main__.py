"""Runs the selected scenarios, writes their results as JSON and SVG, and prints a summary."""

from __future__ import annotations

import argparse
import json
import os
import platform
import signal
import sys
from dataclasses import fields, replace
from pathlib import Path

from bench.plot import draw_plot
from bench.processes import read_steal_seconds
from bench.scenarios import SCENARIOS
from bench.settings import ALL_CPUS, LOAD_SCALE, REPOSITORY, BenchmarkError, Document, Settings
from bench.summary import format_metrics, select_worst

OPTIONAL_PREFIXES = ("drift", "fleet", "sql", "warm-ha-recycled")
DEFAULT_SCENARIOS = [name for name in SCENARIOS if not name.startswith(OPTIONAL_PREFIXES)]


def parse_file(text: str) -> Path:
    if not Path(text).is_file():
        raise argparse.ArgumentTypeError(f"{text} is not a file")
    return Path(text).resolve()


def parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text!r}")
    return int(text)


def parse_arguments() -> argparse.Namespace:
    descriptions = (f"  {name:17}{function.__doc__}" for name, function in SCENARIOS.items())
    parser = argparse.ArgumentParser(
        prog="python3 -m bench",
        description=__doc__,
        epilog="\n".join(["scenarios:", *descriptions]),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument(
        "scenarios", nargs="*", help=f"default: all but {'*, '.join(OPTIONAL_PREFIXES)}*"
    )
    for option, default, description in [
        ("--runs", 3, "runs of each scenario"),
        ("--trial-seconds", 10, "the duration of each trial of a sustained rate"),
        ("--overload-seconds", 60, "the duration of `overload`"),
        ("--drift-seconds", 1800, "the duration of `drift`"),
    ]:
        help_text = f"{description} (default: {default})"
        parser.add_argument(option, type=parse_count, default=default, metavar="N", help=help_text)
    default_binary = str(REPOSITORY / "target/release/clonesafe")
    parser.add_argument("--binary", type=parse_file, default=default_binary, help="clonesafe")
    for option, description in [
        ("--floor-binary", "a program with the interface of bench/floor.c"),
        ("--criu-binary", "CRIU 4, to compare with its eager and lazy restores (needs root)"),
        ("--mapping-criu-binary", "CRIU 4, patched to map its image instead of reading it"),
    ]:
        parser.add_argument(option, type=parse_file, metavar="PATH", help=description)
    parser.add_argument(
        "--work-directory",
        type=lambda text: Path(text).resolve(),
        default=REPOSITORY / "target/bench",
        help="holds the clusters' data, so it should be on a real disk (default: target/bench)",
    )
    parser.add_argument("--output", type=Path, help="default: results.json in the work directory")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.scenarios) - set(SCENARIOS):
        parser.error(f"unknown scenarios {sorted(unknown_names)}; expected {', '.join(SCENARIOS)}")
    return arguments


def run_scenario(name: str, settings: Settings) -> Document:
    settings = replace(settings, details=[])
    run: Document = {"load_average": os.getloadavg()[0], "details": settings.details}
    # The writeback of a build, or of the previous scenario, would stall this one's commits.
    os.sync()
    start_steal_seconds = read_steal_seconds()
    try:
        run["metrics"] = SCENARIOS[name](settings)
        print(format_metrics(name, run["metrics"]), file=sys.stderr)
    except BenchmarkError as error:
        run["error"] = str(error)
        print(f"{name}: {error}", file=sys.stderr)
    run["steal_seconds"] = read_steal_seconds() - start_steal_seconds
    return run


def format_summary_line(name: str, runs: list[Document]) -> str:
    errors = [run["error"] for run in runs if "error" in run]
    if errors:
        return f"{name}: FAILED in {len(errors)} runs: {' '.join(errors[0].split())[-200:]}"
    return format_metrics(name, select_worst([run["metrics"] for run in runs]))


def main() -> int:
    arguments = parse_arguments()
    # Unwinding stops the current cluster and removes its data.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    names = [field.name for field in fields(Settings) if field.name != "details"]
    settings = Settings(**{name: getattr(arguments, name) for name in names})
    settings.work_directory.mkdir(parents=True, exist_ok=True)
    output_path = arguments.output or settings.work_directory / "results.json"
    runs: dict[str, list[Document]] = {
        name: [] for name in arguments.scenarios or DEFAULT_SCENARIOS
    }
    machine = {"cpu_count": len(ALL_CPUS), "kernel": platform.release(), "load_scale": LOAD_SCALE}
    for _ in range(arguments.runs):
        for name in runs:
            runs[name].append(run_scenario(name, settings))
            output_path.write_text(json.dumps({"machine": machine, "scenarios": runs}))
    output_path.with_suffix(".svg").write_text(draw_plot(runs))
    print(f"Worst of {arguments.runs} runs on {len(ALL_CPUS)} cores, {LOAD_SCALE:.0%} load:")
    for name in runs:
        print(format_summary_line(name, runs[name]))
    return int(any("error" in run for name in runs for run in runs[name]))


if __name__ == "__main__":
    sys.exit(main())
