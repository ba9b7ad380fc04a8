"""The times of the operations around the request path."""

from __future__ import annotations

import json
import os
import secrets
import signal
import time
from contextlib import closing
from http.client import HTTPConnection
from statistics import median
from urllib.parse import urlsplit

from bench.cluster import Cluster, start_cluster
from bench.settings import BenchmarkError, Metrics, Settings, scale_load

LARGE_PAYLOAD_BYTES = 6_000_000
AUDITED_REQUEST_COUNT = 50_000
PAYMENT = json.dumps(
    {
        "pan": "4111111111111111",
        "expiry": "12/99",
        "amount_minor": 1250,
        "currency": "EUR",
        "merchant_id": "m_1",
    }
)


def time_requests_and_replays(
    cluster: Cluster, name: str, payloads: list[str]
) -> tuple[float, float]:
    """Sends each payload twice with one key. Returns the median milliseconds of both attempts."""
    cluster_file = cluster.read_cluster_file()
    durations_ms: dict[str, list[float]] = {"false": [], "true": []}
    with closing(HTTPConnection(urlsplit(cluster_file["gateway_urls"][0]).netloc)) as connection:
        for payload in map(str.encode, payloads):
            headers = {
                "Authorization": f"Bearer {cluster_file['api_token']}",
                "Idempotency-Key": secrets.token_hex(),
            }
            bodies = set()
            for is_replayed, durations in durations_ms.items():
                start_time = time.monotonic()
                connection.request(
                    "POST", f"/2015-03-31/functions/{name}/invocations", payload, headers
                )
                response = connection.getresponse()
                body = response.read()
                durations.append(1000 * (time.monotonic() - start_time))
                if response.getheader("Clonesafe-Replayed") != is_replayed:
                    raise BenchmarkError(f"{name} answered {response.status}: {body[:200]!r}")
                bodies.add(body)
            if len(bodies) != 1 or (name == "echo" and bodies != {payload}):
                raise BenchmarkError(f"{name} answered with a wrong body")
    return median(durations_ms["false"]), median(durations_ms["true"])


def time_host_restart(cluster: Cluster, name: str) -> float:
    """Returns the seconds from killing the only host to the next answer, image load included."""
    start_time = time.monotonic()
    os.kill(cluster.list_pids("host")[0], signal.SIGKILL)
    cluster.send_load(name, "--sequential 1")
    return time.monotonic() - start_time


def measure_operations(settings: Settings) -> Metrics:
    """Deploy, image load after a host's crash, replay, audit and 6 MB payloads"""
    with start_cluster(settings) as cluster:
        # This one also compiles the example, which is not part of the timed deployment.
        cluster.deploy_function("small", is_cold=False, MODEL_MIB=1)
        start_time = time.monotonic()
        cluster.deploy_function("warm", is_cold=False)
        deploy_seconds = time.monotonic() - start_time
        restart_seconds = time_host_restart(cluster, "warm")
        warm_ms, replay_ms = time_requests_and_replays(cluster, "warm", [PAYMENT] * 200)

        request_count = scale_load(AUDITED_REQUEST_COUNT)
        cluster.send_load("warm", f"--sequential {request_count} --concurrency {scale_load(128)}")
        audit, audit_seconds = cluster.audit_outputs()

        cluster.deploy_function("echo", "bench/functions/echo", is_cold=False)
        payloads = [json.dumps(secrets.token_hex(LARGE_PAYLOAD_BYTES // 2)) for _ in range(15)]
        large_ms, large_replay_ms = time_requests_and_replays(cluster, "echo", payloads)
    return {
        "deploy_s": deploy_seconds,
        "host_restart_s": restart_seconds,
        "warm_ms": warm_ms,
        "replay_ms": replay_ms,
        "audit_per_s": audit["request_count"] / audit_seconds,
        "6mb_echo_ms": large_ms,
        "6mb_replay_ms": large_replay_ms,
    }
