"""Runs the floor (floor.c) on 2 GiB images in a tmpfs with huge pages."""

from __future__ import annotations

import json
import subprocess
import tempfile
from pathlib import Path

from bench import processes
from bench.settings import BenchmarkError, Metrics

# The kernel contends on each file, so the floor is fastest with one image for this many CPUs.
CPUS_PER_IMAGE = 8
ITERATION_COUNT = 1000
SCRIPT = """
set -e
floor=$1 directory=$2 image_count=$3; shift 3
mount -t tmpfs -o huge=always,size=100% images "$directory"
for index in $(seq "$image_count"); do head -c 2G /dev/zero >"$directory/$index" & done; wait
for index in $(seq "$image_count"); do "$floor" "$directory/$index" "$@" & done; wait
"""


def measure_floor(binary: Path, read_count: int, cpus: list[int], concurrency: int) -> Metrics:
    image_count = max(1, concurrency // CPUS_PER_IMAGE)
    counts = [image_count, read_count, ITERATION_COUNT, concurrency // image_count]
    with tempfile.TemporaryDirectory() as directory, processes.confine_children(cpus):
        command = ["unshare", "--map-root-user", "--mount", "sh", "-c", SCRIPT, "floor"]
        command += [str(binary), directory, *map(str, counts)]
        result = subprocess.run(command, capture_output=True, text=True)
    reports = [json.loads(line) for line in result.stdout.splitlines()]
    if len(reports) != image_count:
        raise BenchmarkError(f"the floor {binary} failed:\n{result.stderr}")
    return {
        "p50_ms": max(report["p50_ms"] for report in reports),
        "rate_per_s": sum(report["resumes_per_s"] for report in reports),
    }
