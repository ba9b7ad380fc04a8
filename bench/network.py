"""A private network namespace with a device that delays packets. It needs root and iproute2."""

from __future__ import annotations

import ctypes
import fcntl
import os
import struct
import subprocess
import time
from pathlib import Path
from queue import SimpleQueue
from threading import Thread

CLONE_NEWNET = 0x4000_0000
TUNSETIFF = 0x4004_54CA
IFF_TUN_WITHOUT_PACKET_INFO = 0x1001
DEVICE_NAME = "delay0"
MTU = 65000


def run_ip_commands(commands: str, *prefix: str) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input=commands, text=True, check=True)


class DelayDevice:
    """Moves this process into a new network namespace. A packet that is routed to `DEVICE_NAME`
    returns from it after half of `round_trip_ms`."""

    def __init__(self) -> None:
        self.round_trip_ms = 0
        self.packets: SimpleQueue[tuple[float, bytes]] = SimpleQueue()
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot create a network namespace")
        self.descriptor = os.open("/dev/net/tun", os.O_RDWR)
        request = struct.pack("16sH22x", DEVICE_NAME.encode(), IFF_TUN_WITHOUT_PACKET_INFO)
        fcntl.ioctl(self.descriptor, TUNSETIFF, request)
        options = {"route_localnet": 1, "accept_local": 1, "rp_filter": 0, "forwarding": 1}
        for name, value in options.items():
            for device_name in ("all", "default", DEVICE_NAME):
                Path("/proc/sys/net/ipv4/conf", device_name, name).write_text(str(value))
        run_ip_commands(f"link set lo up\nlink set {DEVICE_NAME} up mtu {MTU} txqueuelen 10000\n")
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
