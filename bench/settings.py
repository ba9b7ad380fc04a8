"""What every scenario receives and returns."""

from __future__ import annotations

import os
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
DEFAULT_BINARY = str(REPOSITORY / "target/release/clonesafe")
ALL_CPUS = sorted(os.sched_getaffinity(0))
REFERENCE_CORE_COUNT = 32
# The share of the full load, and of the targets for rates, that applies to this machine.
LOAD_SCALE = min(1.0, len(ALL_CPUS) / REFERENCE_CORE_COUNT)

Document = dict[str, Any]
Metrics = dict[str, float]


class BenchmarkError(Exception):
    """A scenario cannot finish, or got a wrong answer."""


@dataclass(frozen=True)
class Settings:
    binary: Path
    trial_seconds: int
    work_directory: Path = REPOSITORY / "target/bench"
    overload_seconds: int = 60
    drift_seconds: int = 1800
    # Runs `clonesafe bench` in place of `binary`.
    load_binary: Path | None = None
    floor_binary: Path | None = None
    criu_binary: Path | None = None
    mapping_criu_binary: Path | None = None
    # The raw reports and samples of the current scenario, for the JSON file.
    details: list[Document] = field(default_factory=list)


def scale_load(count: int) -> int:
    return max(1, round(count * LOAD_SCALE))
