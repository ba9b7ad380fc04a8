"""Payments that each stage a call to a second payment, without and with a delayed backlog."""

from __future__ import annotations

import json
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from bench.cluster import Cluster, start_cluster
from bench.scenarios.sql import MODEL_MIB, query_database, write_rust_function
from bench.scenarios.throughput import measure_peak_rate
from bench.settings import BenchmarkError, Metrics, Settings, scale_load

CALLS_PER_BACKLOG_REQUEST = 100
BACKLOG_DELAY_SECONDS = 86_400
DELIVERY_TIMEOUT_SECONDS = 600
# The update of the backlog and its vacuum end in this time.
RELEASE_DELAY_SECONDS = 40
SETTINGS = (
    'unique_fields = ["/payment_id", "/token", "/nonce", "/random", "/library_random", '
    '"/signature"]\ncalls = ["receiver"]\nmessages.max_concurrency = {}'
)
UNDELIVERED_QUERY = """SELECT EXISTS (SELECT FROM clonesafe.outbox)
    OR EXISTS (SELECT FROM clonesafe.list_due_queues())"""


def deploy_function(cluster: Cluster, name: str, max_concurrency: int, **environment: int) -> None:
    directory = write_rust_function(cluster, "tokenize-calls", SETTINGS.format(max_concurrency))
    cluster.deploy_function(name, directory, is_cold=False, MODEL_MIB=MODEL_MIB, **environment)


def wait_until_delivered(cluster: Cluster) -> None:
    deadline = time.monotonic() + DELIVERY_TIMEOUT_SECONDS
    while query_database(cluster, UNDELIVERED_QUERY) == "t":
        if time.monotonic() > deadline:
            raise BenchmarkError(f"messages are still due after {DELIVERY_TIMEOUT_SECONDS} s")
        time.sleep(0.5)


def query_deliveries(cluster: Cluster, options: str, expression: str) -> float:
    """Sends payments, and aggregates their commit times `sent` and their calls' `delivered`."""
    start_time = query_database(cluster, "SELECT now()")
    [report] = cluster.send_load("sender", options)
    wait_until_delivered(cluster)
    query = f"""SELECT count(*), extract(epoch FROM {expression}) FROM (
            SELECT min(committed_at) AS sent, max(committed_at) AS delivered
            FROM clonesafe.ledger_entries WHERE committed_at > '{start_time}' AND entry_index = 0
            GROUP BY split_part(request_id, '/', 1) HAVING count(*) = 2) AS pairs"""
    pair_count, seconds = query_database(cluster, query).split("|")
    if int(pair_count) != report["acknowledged_count"]:
        raise BenchmarkError(f"{pair_count} of {report['acknowledged_count']} calls committed once")
    return float(seconds)


def measure_delivered_rate(cluster: Cluster, payment_count: int) -> float:
    options = f"--sequential {payment_count} --concurrency {scale_load(256)}"
    return payment_count / query_deliveries(cluster, options, "max(delivered) - min(sent)")


def measure_feed_p99_ms(cluster: Cluster, options: str) -> float:
    cluster.run_command("feed", "enable", "plain")
    command = [str(cluster.settings.binary), "feed", "read", "plain", "--follow"]
    command.append(f"--cluster={cluster.cluster_file}")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as reader, ThreadPoolExecutor() as pool:
        lines = pool.submit(lambda: [(time.time(), line) for line in reader.stdout or []])
        try:
            time.sleep(1)
            [report] = cluster.send_load("plain", options)
            time.sleep(2)
        finally:
            reader.terminate()
    delays = [
        read_time - datetime.fromisoformat(entry["committed_at"][:-1] + "+00:00").timestamp()
        for read_time, line in lines.result()
        for entry in json.loads(line)["entries"]
        if entry["entry_index"] == 0
    ]
    if len(delays) != report["acknowledged_count"]:
        raise BenchmarkError(f"the feed has {len(delays)} of {report['acknowledged_count']}")
    return 1000 * statistics.quantiles(delays, n=100)[98]


def measure_messages(settings: Settings) -> Metrics:
    """Staged calls and the feed with `--ha`, and a million messages that come due at once"""
    with start_cluster(settings, "--ha") as cluster:
        deploy_function(cluster, "receiver", scale_load(1024))
        deploy_function(cluster, "plain", 1)
        deploy_function(cluster, "sender", 1, CALL_COUNT=1)
        backlog_settings = {
            "CALL_COUNT": CALLS_PER_BACKLOG_REQUEST,
            "DELAY_S": BACKLOG_DELAY_SECONDS,
        }
        deploy_function(cluster, "backlog", 1, **backlog_settings)
        steady_load = f"--rate {scale_load(2000)} --duration {settings.trial_seconds}s"

        plain_rate = measure_peak_rate(cluster, "plain", scale_load(256))
        payment_count = round(2 * plain_rate)
        # The first pass starts the workers.
        delivered_rate = [measure_delivered_rate(cluster, payment_count) for _ in range(2)][1]
        percentile = "percentile_disc(0.99) WITHIN GROUP (ORDER BY delivered - sent)"
        delivery_p99_ms = 1000 * query_deliveries(cluster, steady_load, percentile)
        [usual_report] = cluster.send_load("plain", steady_load)

        request_count = scale_load(1_000_000) // CALLS_PER_BACKLOG_REQUEST
        cluster.send_load("backlog", f"--sequential {request_count} --concurrency 4")
        wait_until_delivered(cluster)
        backlog_rate = measure_delivered_rate(cluster, payment_count)

        deploy_function(cluster, "receiver", scale_load(64))
        due_time = time.monotonic() + RELEASE_DELAY_SECONDS
        due_at = f"now() + interval '{RELEASE_DELAY_SECONDS} s'"
        query_database(cluster, f"UPDATE clonesafe.messages SET due_at = {due_at}")
        time.sleep(max(0, due_time - time.monotonic()))
        [busy_report] = cluster.send_load("plain", steady_load)
        deploy_function(cluster, "receiver", scale_load(1024))
        wait_until_delivered(cluster)
        return {
            "plain_per_s": plain_rate,
            "delivered_percent": 100 * delivered_rate / plain_rate,
            "commit_to_commit_p99_ms": delivery_p99_ms,
            "with_backlog_percent": 100 * backlog_rate / delivered_rate,
            "due_backlog_p99_ratio": busy_report["latency"]["p99_ms"]
            / usual_report["latency"]["p99_ms"],
            "feed_p99_ms": measure_feed_p99_ms(cluster, steady_load),
        }
