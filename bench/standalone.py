"""The command line of a scenario that needs a process of its own."""

from __future__ import annotations

import argparse
import tempfile
from collections.abc import Callable
from pathlib import Path

from bench.arguments import parse_file
from bench.settings import DEFAULT_BINARY, Metrics, Settings
from bench.summary import format_metrics


def run_scenario(name: str, description: str, measure: Callable[[Settings], Metrics]) -> None:
    parser = argparse.ArgumentParser(f"python3 -m bench.{name}", description=description)
    parser.add_argument("--binary", type=parse_file, default=DEFAULT_BINARY, metavar="PATH")
    binary = parser.parse_args().binary
    with tempfile.TemporaryDirectory() as directory:
        # PostgreSQL runs as another user.
        Path(directory).chmod(0o755)
        settings = Settings(binary=binary, trial_seconds=0, work_directory=Path(directory))
        print(format_metrics(name.replace("_", " "), measure(settings)))
