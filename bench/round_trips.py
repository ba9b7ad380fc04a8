"""Counts the serial round trips of a request under `up --ha`, as the slope of p50 against a delay.

The cluster runs in a network namespace of its own, whose loopback traffic passes through this
process. That needs root and iproute2.
"""

from __future__ import annotations

from bench.cluster import start_cluster
from bench.network import DEVICE_NAME, DelayDevice, run_ip_commands
from bench.settings import Metrics, Settings
from bench.standalone import run_scenario

# Packets that this namespace sends leave through the device, and are local when they return.
ROUTING_COMMANDS = f"""
route add 127.0.0.0/8 dev {DEVICE_NAME} src 127.0.0.1 table 100
rule add priority 1 iif lo table 100
rule add priority 2 table local
rule delete priority 0
"""
SHORT_ROUND_TRIP_MS, LONG_ROUND_TRIP_MS = 4, 14


def count_round_trips(settings: Settings) -> Metrics:
    loopback = DelayDevice()
    run_ip_commands(ROUTING_COMMANDS)
    with start_cluster(settings, "--ha", "--hosts=2") as cluster:

        def measure_p50_ms(name: str, round_trip_ms: int) -> float:
            loopback.round_trip_ms = round_trip_ms
            [report] = cluster.send_load(name, "--sequential 50 --pause 10ms")
            return float(report["latency"]["p50_ms"])

        names = ("cold", "warm")
        for name in names:
            cluster.deploy_function(name, is_cold=name == "cold", MODEL_MIB=16)
        metrics = {}
        for name in names:
            short_ms = measure_p50_ms(name, SHORT_ROUND_TRIP_MS)
            long_ms = measure_p50_ms(name, LONG_ROUND_TRIP_MS)
            metrics[name] = (long_ms - short_ms) / (LONG_ROUND_TRIP_MS - SHORT_ROUND_TRIP_MS)
        return metrics


if __name__ == "__main__":
    run_scenario("round_trips", __doc__, count_round_trips)
