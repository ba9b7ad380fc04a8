"""Drives a cluster through the `clonesafe` commands, and starts a disposable local one."""

from __future__ import annotations

import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench import processes
from bench.settings import ALL_CPUS, REPOSITORY, BenchmarkError, Document, Settings
from bench.summary import format_workload

TOKENIZE = "examples/tokenize"
TOKENIZE_PYTHON = "examples/tokenize-python"
FRAUD_PYTHON = "examples/fraud-python"
LOG_EXCERPT_LINE_COUNT = 20


class Cluster:
    def __init__(self, settings: Settings, cluster_file: Path) -> None:
        self.settings = settings
        self.directory = cluster_file.parent
        self.cluster_file = cluster_file

    def read_cluster_file(self) -> Document:
        document: Document = json.loads(self.cluster_file.read_bytes())
        return document

    def list_pids(self, role: str) -> list[int]:
        return [node["pid"] for node in self.read_cluster_file()["nodes"] if node["role"] == role]

    def run_command(
        self, *arguments: str, binary: Path | None = None
    ) -> subprocess.CompletedProcess[str]:
        result = subprocess.run(
            [binary or self.settings.binary, *arguments, "--cluster", self.cluster_file],
            capture_output=True,
            text=True,
            cwd=REPOSITORY,
        )
        if result.returncode != 0:
            self.settings.details.append({"failed": arguments, "output": result.stdout})
            output = f"{result.stdout[-600:]}\n{result.stderr[-2000:]}"
            raise BenchmarkError(f"`clonesafe {' '.join(arguments)}` failed:\n{output}")
        return result

    def deploy_function(
        self, name: str, directory: str = TOKENIZE, *, is_cold: bool, **environment: int
    ) -> None:
        """With `is_cold`, every request resumes a new worker."""
        arguments = [f"--env={key}={value}" for key, value in environment.items()]
        arguments += ["--max-invocations-per-worker=1"] * is_cold
        result = self.run_command("deploy", directory, f"--name={name}", *arguments)
        self.settings.details.append({"deploy": name, "steps": result.stderr.splitlines()})

    def send_load(self, name: str, options: str) -> list[Document]:
        """Returns the report of each workload. Fails on a wrong, repeated or missing answer."""
        arguments = ["bench", name, "--json", *options.split()]
        report = json.loads(self.run_command(*arguments, binary=self.settings.load_binary).stdout)
        self.settings.details.append({"load": f"{name} {options}", **report})
        workloads: list[Document] = report["workloads"]
        for workload in workloads:
            print(f"  {format_workload(workload)}", file=sys.stderr)
        return workloads

    def audit_outputs(self) -> tuple[Document, float]:
        """Returns the report and the seconds that it took. Fails on a violation."""
        start_time = time.monotonic()
        report = json.loads(self.run_command("audit", "--json").stdout)
        return report, time.monotonic() - start_time

    def record_warnings(self) -> None:
        for path in sorted(self.directory.glob("logs/*.log")):
            with path.open(errors="replace") as log:
                lines = [line.rstrip() for line in log if " WARN " in line or " ERROR " in line]
            if lines:
                excerpt = lines[:LOG_EXCERPT_LINE_COUNT]
                self.settings.details.append(
                    {"log": path.name, "warning_count": len(lines), "first_warnings": excerpt}
                )


@contextmanager
def start_cluster(
    settings: Settings, *options: str, host_cpus: list[int] = ALL_CPUS
) -> Iterator[Cluster]:
    """Runs `clonesafe up` with `options`. Only the hosts and their workers keep `host_cpus`."""
    with tempfile.TemporaryDirectory(prefix="cluster-", dir=settings.work_directory) as name:
        cluster = Cluster(settings, Path(name) / "cluster.json")
        log_path = cluster.directory / "up.log"
        # A host sizes its pools by its CPUs at start, so it has to inherit them.
        with log_path.open("w") as log, processes.confine_children(host_cpus):
            command = [str(settings.binary), "up", "--data-dir", name, "--port=0", *options]
            supervisor = subprocess.Popen(command, stderr=log, stdout=log)
        try:
            while not cluster.cluster_file.exists():
                if supervisor.poll() is not None:
                    raise BenchmarkError(f"`clonesafe up` failed:\n{log_path.read_text()}")
                time.sleep(0.05)
            host_pids = set(processes.list_tree(cluster.list_pids("host")))
            processes.set_affinity(set(processes.list_tree([supervisor.pid])) - host_pids, ALL_CPUS)
            yield cluster
        finally:
            cluster.record_warnings()
            supervisor.terminate()
            supervisor.wait()
