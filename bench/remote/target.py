"""The cluster under test, and the functions that the benchmark deploys to it."""

from __future__ import annotations

import json
import re
import socket
import statistics
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from bench.cluster import FRAUD_PYTHON, TOKENIZE_PYTHON, Cluster
from bench.settings import BenchmarkError, Document, Metrics

COLD_FUNCTION = "bench-cold"
WARM_FUNCTION = "bench-warm"
DELAYED_FUNCTION = "bench-delayed"
PYTHON_FUNCTION = "bench-python"
FRAUD_FUNCTION = "bench-fraud"
EXAMPLE_DIRECTORIES = {PYTHON_FUNCTION: TOKENIZE_PYTHON, FRAUD_FUNCTION: FRAUD_PYTHON}
HANDLER_DELAY_MS = 200
# `scale-up` deploys in each run, and the time of a resume does not depend on the image's size.
DELAYED_MODEL_MIB = 64
ROLLOUT_TIMEOUT_SECONDS = 300
ROUND_TRIP_SAMPLE_COUNT = 20


@dataclass(frozen=True)
class Target:
    cluster: Cluster
    function_directory: Path
    model_mib: int
    load_percent: int
    trial_count: int
    # The result of `idle` before a delay was added to the network.
    undelayed_metrics: Metrics | None

    def scale_load(self, count: int) -> int:
        return max(1, count * self.load_percent // 100)

    def deploy_function(self, name: str) -> None:
        directory = EXAMPLE_DIRECTORIES.get(name, str(self.function_directory))
        is_cold = name != WARM_FUNCTION
        self.cluster.deploy_function(name, directory, is_cold=is_cold, MODEL_MIB=self.model_mib)

    def deploy_delayed_function(self) -> None:
        """Reuses the built program, and skips the clone check, whose probes would take 40 s."""
        with tempfile.TemporaryDirectory() as directory:
            for path in self.function_directory.iterdir():
                if path.name == "function.toml":
                    manifest = re.sub(r"(?m)^build = .*$", "", path.read_text())
                    Path(directory, path.name).write_text(
                        f"{manifest}\n[clone_check]\nenabled = false\n"
                    )
                else:
                    Path(directory, path.name).symlink_to(path)
            self.cluster.deploy_function(
                DELAYED_FUNCTION,
                directory,
                is_cold=False,
                MODEL_MIB=min(self.model_mib, DELAYED_MODEL_MIB),
                HANDLER_DELAY_MS=HANDLER_DELAY_MS,
            )

    def list_live_hosts(self) -> list[Document]:
        hosts = json.loads(self.cluster.run_command("hosts", "list", "--json").stdout)
        return [host for host in hosts if host["has_lease"]]

    def wait_for_rollout(self, name: str) -> None:
        """A deploy can return while a tenth of the hosts still load the image."""
        deadline = time.monotonic() + ROLLOUT_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            listing = json.loads(self.cluster.run_command("versions", name, "--json").stdout)
            current = max(listing["versions"], key=lambda version: version["traffic_percent"])
            if current["host_count"] >= max(1, len(self.list_live_hosts())):
                return
            time.sleep(0.2)
        raise BenchmarkError(f"not every host has loaded {name} after {ROLLOUT_TIMEOUT_SECONDS} s")

    def measure_round_trip_ms(self) -> float:
        """Returns the median duration of a TCP handshake with the gateways."""
        durations = []
        for url in self.cluster.read_cluster_file()["gateway_urls"] * ROUND_TRIP_SAMPLE_COUNT:
            parts = urlsplit(url)
            # As between idle requests, the CPUs on the path go to sleep.
            time.sleep(0.01)
            try:
                [(family, kind, _, _, address), *_] = socket.getaddrinfo(
                    parts.hostname, parts.port or parts.scheme, type=socket.SOCK_STREAM
                )
                with socket.socket(family, kind) as connection:
                    connection.settimeout(5)
                    start_time = time.perf_counter()
                    connection.connect(address)
                    durations.append(time.perf_counter() - start_time)
            except OSError as error:
                raise BenchmarkError(f"cannot connect to {url}: {error}") from error
        return 1000 * statistics.median(durations)
