"""Counts the serial round trips of a request under `up --ha`, as the slope of p50 against a delay.

The cluster runs in a network namespace of its own, whose loopback traffic passes through this
process. That needs root and iproute2.
"""

from __future__ import annotations

import argparse
import ctypes
import fcntl
import os
import struct
import subprocess
import tempfile
import time
from pathlib import Path
from queue import SimpleQueue
from threading import Thread

from bench.arguments import parse_file
from bench.cluster import start_cluster
from bench.settings import DEFAULT_BINARY, Metrics, Settings
from bench.summary import format_metrics

CLONE_NEWNET = 0x4000_0000
TUNSETIFF = 0x4004_54CA
IFF_TUN_WITHOUT_PACKET_INFO = 0x1001
DEVICE_NAME = "delay0"
# Packets that this namespace sends leave through the device, and are local when they return.
ROUTING_COMMANDS = f"""
link set lo up
link set {DEVICE_NAME} up mtu 65000 txqueuelen 10000
route add 127.0.0.0/8 dev {DEVICE_NAME} src 127.0.0.1 table 100
rule add priority 1 iif lo table 100
rule add priority 2 table local
rule delete priority 0
"""
SHORT_ROUND_TRIP_MS, LONG_ROUND_TRIP_MS = 4, 14


class DelayedLoopback:
    """Moves this process into a new network namespace, and delays each of its packets."""

    def __init__(self) -> None:
        self.round_trip_ms = 0
        self.packets: SimpleQueue[tuple[float, bytes]] = SimpleQueue()
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot create a network namespace")
        self.descriptor = os.open("/dev/net/tun", os.O_RDWR)
        request = struct.pack("16sH22x", DEVICE_NAME.encode(), IFF_TUN_WITHOUT_PACKET_INFO)
        fcntl.ioctl(self.descriptor, TUNSETIFF, request)
        for name, value in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")]:
            for device_name in ("all", DEVICE_NAME):
                Path("/proc/sys/net/ipv4/conf", device_name, name).write_text(value)
        subprocess.run(["ip", "-batch", "-"], input=ROUTING_COMMANDS, text=True, check=True)
        for target in (self.receive_packets, self.deliver_packets):
            Thread(target=target, daemon=True).start()

    def receive_packets(self) -> None:
        while packet := os.read(self.descriptor, 1 << 16):
            self.packets.put((time.monotonic() + self.round_trip_ms / 2000, packet))

    def deliver_packets(self) -> None:
        while True:
            delivery_time, packet = self.packets.get()
            if (delay := delivery_time - time.monotonic()) > 0:
                time.sleep(delay)
            os.write(self.descriptor, packet)


def count_round_trips(settings: Settings) -> Metrics:
    loopback = DelayedLoopback()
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
    parser = argparse.ArgumentParser("python3 -m bench.round_trips", description=__doc__)
    parser.add_argument("--binary", type=parse_file, default=DEFAULT_BINARY, metavar="PATH")
    binary = parser.parse_args().binary
    with tempfile.TemporaryDirectory() as directory:
        # PostgreSQL runs as another user.
        Path(directory).chmod(0o755)
        settings = Settings(binary=binary, trial_seconds=0, work_directory=Path(directory))
        print(format_metrics("round trips", count_round_trips(settings)))
