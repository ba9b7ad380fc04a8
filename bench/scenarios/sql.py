"""The same payment through the staged ledger API, the SQL endpoint and PgBouncer."""

from __future__ import annotations

import json
import os
import shutil
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from bench.cluster import TOKENIZE, Cluster, start_cluster
from bench.remote.cpu_time import measure_role_seconds
from bench.scenarios.throughput import measure_peak_rate
from bench.settings import REPOSITORY, BenchmarkError, Metrics, Settings, scale_load

EXAMPLE = "examples/tokenize-sql"
MODEL_MIB = 64
# What one function gets from two ledger nodes with their default of 32.
BACKEND_COUNT = 48
SETTLE_SECONDS = 3
UNNAMED = "tokenize-unnamed"
ENDPOINT_SETTINGS = f'[sql]\nmigrations = "{REPOSITORY / EXAMPLE}/migrations"'


def query_database(cluster: Cluster, query: str) -> str:
    url = cluster.read_cluster_file()["database_url"]
    return subprocess.check_output(["psql", "-XAtc", query, url], text=True).strip()


def write_rust_function(cluster: Cluster, name: str, settings: str) -> str:
    """Returns a directory that deploys `bench/functions/NAME`, with `settings` in its manifest."""
    directory = cluster.directory / "function"
    directory.mkdir(exist_ok=True)
    package = REPOSITORY / "bench/functions" / name
    shutil.copy(REPOSITORY / EXAMPLE / "demonstration-key.pem", directory)
    build = ["cargo", "build", "--release", "--locked", f"--target-dir={package}/target"]
    build.append(f"--manifest-path={package}/Cargo.toml")
    probe = (REPOSITORY / EXAMPLE / "function.toml").read_text().split("[[probes]]")[1]
    (directory / "function.toml").write_text(
        f'name = "{name}"\nbuild = {json.dumps(build)}\n'
        f'command = ["{package}/target/release/{name}"]\n'
        f"{settings}\n[[probes]]{probe}"
    )
    return str(directory)


@contextmanager
def start_pgbouncer(cluster: Cluster) -> Iterator[int]:
    """Pools a member of the example's role in transaction mode, and yields the port."""
    program = shutil.which("pgbouncer", path=f"{os.environ['PATH']}:/usr/sbin")
    if program is None:
        raise BenchmarkError("pgbouncer is not installed; run `apt-get install pgbouncer`")
    cluster.run_command("migrate", EXAMPLE)
    role_name, password = "pgbouncer", os.urandom(16).hex()
    query_database(
        cluster,
        f"CREATE ROLE {role_name} LOGIN PASSWORD '{password}' IN ROLE fn_tokenize_sql;"
        f"ALTER ROLE {role_name} SET search_path = fn_tokenize_sql",
    )
    server_port = query_database(cluster, "SELECT inet_server_port()")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "pgbouncer.ini")
        path.write_text(
            f"[databases]\npayments = host=127.0.0.1 port={server_port} dbname=postgres "
            f"user={role_name} password={password}\n"
            f"[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\n"
            f"auth_type = any\npool_mode = transaction\ndefault_pool_size = {BACKEND_COUNT}\n"
            "max_client_conn = 10000\nlisten_backlog = 4096\nserver_tls_sslmode = disable\n"
            "log_connections = 0\nlog_disconnections = 0\n"
        )
        # It refuses to run as root, and reads its file before it switches.
        user_option = ["--user=nobody"] if os.geteuid() == 0 else []
        command = ["prlimit", "--nofile=16384", program, "--quiet", *user_option, str(path)]
        with subprocess.Popen(command) as process:
            try:
                yield port
            finally:
                process.terminate()


def measure_payments(cluster: Cluster, directory: str) -> Metrics:
    for name in ["warm", "cold"]:
        cluster.deploy_function(name, directory, is_cold=name == "cold", MODEL_MIB=MODEL_MIB)
    metrics = {}
    for name in ["warm", "cold"]:
        [report] = cluster.send_load(name, "--sequential 300 --pause 2ms")
        metrics[f"{name}_p50_ms"] = report["latency"]["p50_ms"]
    [report] = cluster.send_load("warm", f"--rate {scale_load(2000)} --duration 3s")
    metrics["steady_p99_ms"] = report["latency"]["p99_ms"]
    time.sleep(SETTLE_SECONDS)
    [report] = cluster.send_load("cold", f"--burst {scale_load(5000)}")
    metrics["burst_p99_ms"] = report["latency"]["p99_ms"]
    metrics["warm_per_s"] = measure_peak_rate(cluster, "warm", scale_load(256))
    return metrics


def measure_staged(settings: Settings) -> Metrics:
    """`examples/tokenize` with `--ha`, as the baseline of the three below"""
    with start_cluster(settings, "--ha") as cluster:
        return measure_payments(cluster, TOKENIZE)


def measure_endpoint(settings: Settings) -> Metrics:
    """`examples/tokenize-sql`, with a pool and a prepared statement"""
    with start_cluster(settings, "--ha") as cluster:
        return measure_payments(cluster, EXAMPLE)


def measure_unnamed_endpoint(settings: Settings) -> Metrics:
    """The same insert as an unnamed statement, through the SQL endpoint"""
    with start_cluster(settings, "--ha") as cluster:
        return measure_payments(cluster, write_rust_function(cluster, UNNAMED, ENDPOINT_SETTINGS))


def format_pgbouncer_settings(port: int) -> str:
    return (
        '[env]\nDATABASE_URL = "postgresql://function@pgbouncer.internal:6432/payments"\n'
        '[[outbound]]\ndestination = "pgbouncer.internal:6432"\n'
        f'connect_to = "127.0.0.1:{port}"\nconnections_per_second = 100000\nallow_probes = true'
    )


def measure_pgbouncer(settings: Settings) -> Metrics:
    """That unnamed insert through PgBouncer, which commits it separately and unfenced"""
    with start_cluster(settings, "--ha") as cluster, start_pgbouncer(cluster) as port:
        directory = write_rust_function(cluster, UNNAMED, format_pgbouncer_settings(port))
        return measure_payments(cluster, directory)


def compare_peak_rates(settings: Settings) -> Metrics:
    """Rate and CPU time of that insert, alternately through the endpoint and PgBouncer"""
    with start_cluster(settings, "--ha") as cluster, start_pgbouncer(cluster) as port:
        manifests = {"endpoint": ENDPOINT_SETTINGS, "pgbouncer": format_pgbouncer_settings(port)}
        for name, manifest in manifests.items():
            directory = write_rust_function(cluster, UNNAMED, manifest)
            cluster.deploy_function(name, directory, is_cold=False, MODEL_MIB=MODEL_MIB)
        concurrency, request_count = scale_load(256), scale_load(20_000)
        rounds = [
            {name: measure_peak_rate(cluster, name, concurrency) for name in manifests}
            for _ in range(3)
        ]
        metrics = {}
        for name in manifests:
            metrics[f"{name}_per_s"] = statistics.median(rates[name] for rates in rounds)
            options = f"--sequential {request_count} --concurrency {concurrency}"
            seconds = measure_role_seconds(cluster, partial(cluster.send_load, name, options))
            for role, value in seconds.items():
                metrics[f"{name}_{role}_us"] = 1e6 * value / request_count
        return {"ratio": metrics["endpoint_per_s"] / metrics["pgbouncer_per_s"], **metrics}
