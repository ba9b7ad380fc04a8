"""Four cells against one, and the other cells while one is down."""

from __future__ import annotations

import re
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from unittest.mock import patch

from bench import processes
from bench.cluster import TOKENIZE, Cluster, start_cluster
from bench.scenarios.failover import inject_fault, wait_for_primary_index
from bench.scenarios.throughput import measure_peak_rate
from bench.settings import ALL_CPUS, REPOSITORY, Document, Metrics, Settings, scale_load

CELL_COUNT = 4
# The other half of the machine runs the gateways and the load generator.
CPUS_PER_CELL = max(1, len(ALL_CPUS) // (2 * CELL_COUNT))
SHARED_CPUS = ALL_CPUS[CELL_COUNT * CPUS_PER_CELL :] or ALL_CPUS
CLIENTS_PER_CPU = 32
LOSS_RATE = 4000
# "own" declares only its SDK IDs and nonces, and "example" all of the example's unique fields.
FUNCTION_NAMES = ("own", "example")


def get_cell_index(node: Document, cell_count: int) -> int:
    if node["role"] == "host":
        return int(node["name"].removeprefix("host-")) % cell_count
    match = re.match(r"cell-(\d+)-", node["name"])
    return int(match[1]) if match else 0


def deploy_functions(cluster: Cluster) -> None:
    cluster.deploy_function("example", is_cold=False, MODEL_MIB=64)
    source, directory = REPOSITORY / TOKENIZE, cluster.directory / "own"
    directory.mkdir()
    shutil.copy(source / "demonstration-key.pem", directory)
    shutil.copy(source / "target/release/tokenize", directory)
    manifest = (source / "function.toml").read_text().replace("target/release/", "")
    manifest = re.sub(r"(?m)^build = .*", "", manifest)
    manifest = re.sub(r"(?m)^(unique_fields = ).*", r'\1["/payment_id", "/nonce"]', manifest)
    (directory / "function.toml").write_text(manifest)
    cluster.deploy_function("own", str(directory), is_cold=False, MODEL_MIB=64)


@contextmanager
def start_cells(settings: Settings, cell_count: int) -> Iterator[Cluster]:
    """Each cell's members, lease and ledger nodes and host get `CPUS_PER_CELL` of their own."""
    options = ("--ha", "--small-database", f"--cells={cell_count}")
    # A host would otherwise move its workers back to the CPUs that it started with.
    environment = patch.dict("os.environ", CLONESAFE_CPU_AFFINITY="off")
    with environment, start_cluster(settings, *options) as cluster:
        deploy_functions(cluster)
        for node in cluster.read_cluster_file()["nodes"]:
            first_index = get_cell_index(node, cell_count) * CPUS_PER_CELL % len(ALL_CPUS)
            cell_cpus = ALL_CPUS[first_index : first_index + CPUS_PER_CELL]
            cpus = SHARED_CPUS if node["role"] == "gateway" else cell_cpus
            processes.set_affinity(processes.list_tree([node["pid"]]), cpus)
        with processes.confine_children(SHARED_CPUS):
            yield cluster
        cluster.audit_outputs()


def measure_scaling(settings: Settings) -> Metrics:
    """Closed-loop warm commits/s of four replicated cells against one, with equal cores for each"""
    metrics: Metrics = {}
    for cell_count in (1, CELL_COUNT):
        with start_cells(settings, cell_count) as cluster:
            for name in FUNCTION_NAMES:
                rate = measure_peak_rate(
                    cluster, name, cell_count * CPUS_PER_CELL * CLIENTS_PER_CPU
                )
                metrics[f"{name}_{cell_count}_per_s"] = rate
    for name in FUNCTION_NAMES:
        metrics[f"{name}_ratio"] = (
            metrics[f"{name}_{CELL_COUNT}_per_s"] / metrics[f"{name}_1_per_s"]
        )
    return metrics


def measure_other_cells(cluster: Cluster, name: str, pids: list[int], fault: str) -> float:
    """Returns the highest p99 of cells 1 to 3, in 5 s of which `fault` affects the last four."""
    with ThreadPoolExecutor() as executor:
        load = executor.submit(
            cluster.send_load, name, f"--rate {scale_load(LOSS_RATE)} --duration 5s"
        )
        time.sleep(1)
        list(executor.map(lambda pid: inject_fault(pid, fault), pids))
        [report] = load.result()
    return max(float(report["cells"][str(index)]["p99_ms"]) for index in range(1, CELL_COUNT))


def measure_cell_loss(settings: Settings) -> Metrics:
    """p99 of three cells while cell 0, which has the catalog, loses its primary or all members"""
    metrics: Metrics = {}
    with start_cells(settings, CELL_COUNT) as cluster:
        for name in FUNCTION_NAMES:
            # The first load resumes the workers.
            measure_other_cells(cluster, name, [], "")
            for case, fault in (("usual", ""), ("primary", "kill"), ("members", "pause")):
                primary_index = wait_for_primary_index(cluster)
                indexes = {"usual": [], "primary": [primary_index], "members": [0, 1, 2]}[case]
                all_pids = {
                    node["name"]: node["pid"] for node in cluster.read_cluster_file()["nodes"]
                }
                pids = [all_pids[f"database-agent-{index}"] for index in indexes]
                metrics[f"{name}_{case}_p99_ms"] = measure_other_cells(cluster, name, pids, fault)
    return metrics
