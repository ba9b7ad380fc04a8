"""Measures a cluster of three zones on one machine: the cost of distance, and the loss of a zone.

Each zone is a network namespace with one node of each role. That needs root, iproute2 and nftables.
"""

from __future__ import annotations

import json
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from bench.cluster import Cluster
from bench.network import DEVICE_NAME, MTU, DelayDevice, run_ip_commands
from bench.scenarios.failover import (
    FAULT_SECOND,
    SETTLING_SECONDS,
    summarize_fault,
    wait_for_primary_index,
)
from bench.scenarios.throughput import measure_peak_rate
from bench.settings import BenchmarkError, Metrics, Settings, scale_load
from bench.standalone import run_scenario

ZONES = {"a": "10.0.0.2", "b": "10.0.0.3", "c": "10.0.0.4"}
ADDRESSES = list(ZONES.values())
ROUTER_ADDRESS = "10.0.0.1"
ROUND_TRIPS_MS = (2, 20)
CAPACITY_SHARE = 0.6
LOAD_SECONDS = 14
START_TIMEOUT_SECONDS = 120


def wait_for_output(description: str, get_output: Callable[[], str]) -> str:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    cause = None
    while time.monotonic() < deadline:
        try:
            if output := get_output():
                return output
        except BenchmarkError as error:
            cause = error
        time.sleep(0.2)
    raise BenchmarkError(f"expected {description} within {START_TIMEOUT_SECONDS} s") from cause


class ZonedCluster(Cluster):
    """Closing `cleanup` stops its nodes. Clients reach every zone without a delay."""

    def __init__(self, settings: Settings, cleanup: ExitStack) -> None:
        super().__init__(settings, settings.work_directory / "cluster.json")
        self.cleanup = cleanup
        self.command_prefixes = {zone: self.create_namespace(zone) for zone in ZONES}
        members = f"--members={','.join(ADDRESSES)}"
        self.run_local_command(f"database init --config=replication.json {members}")
        database_url = self.run_local_command("database url --config=replication.json")
        (self.directory / "database-url").write_text(database_url)
        self.run_local_command("init-cluster --secrets-dir=secrets")
        service = "--secrets-dir=secrets --database-url-file=database-url"
        for index, zone in enumerate(ZONES):
            member = f"--member-index={index} --data-dir=member-{zone} --zone={zone}"
            self.start_node(zone, f"database run --config=replication.json {member}")
        for zone, address in ZONES.items():
            options = f"{service} --zone={zone} --listen={address}"
            self.start_node(zone, f"lease {options}:9020")
            self.start_node(zone, f"ledger {options}:9030")
            self.start_node(
                zone,
                f"gateway {options}:9000 --store-listen={address}:9010 --store-dir=store "
                f"--join-listen={address}:9050 --behind-tls-proxy --drain-delay=0s",
            )
        self.select_gateways(ADDRESSES)
        token = wait_for_output("a token", lambda: self.run_command("join-tokens", "create").stdout)
        (self.directory / "token").write_text(token)
        for zone, address in ZONES.items():
            options = f"--zone={zone} --name=host-{zone} --state-dir=host-{zone}"
            self.start_node(zone, f"host --join={address}:9050 --join-token-file=token {options}")
        self.wait_for_health()

    def create_namespace(self, zone: str) -> list[str]:
        """Returns the prefix of a command that runs in it."""
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self.cleanup.enter_context(holder)
        assert holder.stdout
        holder.stdout.readline()
        prefix = ["nsenter", f"--target={holder.pid}", "--net"]
        commands = [
            f"link add zone-{zone} mtu {MTU} type veth peer uplink mtu {MTU} netns {holder.pid}",
            f"address add {ROUTER_ADDRESS} peer {ZONES[zone]} dev zone-{zone}",
            f"link set zone-{zone} up",
            f"rule add iif zone-{zone} table 100",
        ]
        run_ip_commands("\n".join(commands))
        commands = [
            f"address add {ZONES[zone]} peer {ROUTER_ADDRESS} dev uplink",
            "link set lo up",
            "link set uplink up",
            f"route add 10.0.0.0/24 via {ROUTER_ADDRESS}",
        ]
        run_ip_commands("\n".join(commands), *prefix)
        return prefix

    def run_local_command(self, arguments: str) -> str:
        command = [str(self.settings.binary), *arguments.split()]
        return subprocess.check_output(command, cwd=self.directory, text=True)

    def start_node(self, zone: str, arguments: str) -> None:
        name = f"{arguments.split()[0]}-{zone}"
        state_directory = self.directory / f"state-{name}"
        state_directory.mkdir()
        state = f"CLONESAFE_STATE_DIRECTORY={state_directory}"
        prefix = [*self.command_prefixes[zone], "env", state, str(self.settings.binary)]
        with (self.directory / f"{name}.log").open("w") as log:
            node = subprocess.Popen(
                [*prefix, *arguments.split()], cwd=self.directory, stdout=log, stderr=log
            )
        self.cleanup.callback(node.wait)
        self.cleanup.callback(node.terminate)

    def select_gateways(self, addresses: list[str]) -> None:
        document = {
            "gateway_urls": [f"http://{address}:9000" for address in addresses],
            "api_token": (self.directory / "secrets/api-token").read_text().strip(),
            "database_url": "",
            "nodes": [],
        }
        self.cluster_file.write_text(json.dumps(document))

    def wait_for_health(self) -> None:
        def get_healthy_status() -> str:
            output = self.run_command("status", "--json").stdout
            status = json.loads(output)
            conditions = [host["condition"] for host in status["hosts"]]
            is_healthy = conditions == ["live"] * len(ZONES)
            is_healthy &= all(not node["problem"] for node in status["nodes"])
            is_healthy &= all(item["ready_host_count"] == len(ZONES) for item in status["versions"])
            return output if is_healthy else ""

        wait_for_output("healthy nodes and hosts", get_healthy_status)


def measure_cold_p50_ms(cluster: ZonedCluster, address: str) -> float:
    cluster.select_gateways([address])
    [report] = cluster.send_load("cold", "--sequential 100 --pause 10ms")
    cluster.select_gateways(ADDRESSES)
    return float(report["latency"]["p50_ms"])


def cut_off_primary_zone(cluster: ZonedCluster, rate: int) -> Metrics:
    address = ADDRESSES[wait_for_primary_index(cluster)]
    time.sleep(SETTLING_SECONDS)
    rules = f"ip saddr {address} drop; ip daddr {address} drop;"
    chains = "".join(
        f"chain {hook} {{ type filter hook {hook} priority 0; {rules} }}; "
        for hook in ("prerouting", "output")
    )
    with ThreadPoolExecutor() as executor:
        options = f"--rate {rate} --duration {LOAD_SECONDS}s --window 1s --silence-timeout 300ms"
        load = executor.submit(cluster.send_load, "cold", options)
        time.sleep(FAULT_SECOND)
        subprocess.run(["nft", f"table ip partition {{ {chains} }}"], check=True)
        try:
            reports = load.result()
        finally:
            subprocess.run(["nft", "delete table ip partition"], check=True)
    cluster.wait_for_health()
    return {"rate": rate, **summarize_fault(reports)}


def measure_zones(settings: Settings) -> Metrics:
    device = DelayDevice()
    run_ip_commands(f"route add default dev {DEVICE_NAME} table 100")
    metrics = {}
    with ExitStack() as cleanup:
        cluster = ZonedCluster(settings, cleanup)
        cluster.deploy_function("cold", is_cold=True, MODEL_MIB=64)
        for device.round_trip_ms in (0, *ROUND_TRIPS_MS):
            index = wait_for_primary_index(cluster)
            for name, address in {
                "primary": ADDRESSES[index],
                "other": ADDRESSES[index - 1],
            }.items():
                p50_ms = measure_cold_p50_ms(cluster, address)
                metrics[f"at_{device.round_trip_ms}ms_{name}_zone_p50_ms"] = p50_ms
        for device.round_trip_ms in ROUND_TRIPS_MS:
            peak_rate = measure_peak_rate(cluster, "cold", scale_load(1024))
            result = cut_off_primary_zone(cluster, round(peak_rate * CAPACITY_SHARE))
            prefix = f"at_{device.round_trip_ms}ms_cut_off"
            metrics |= {f"{prefix}_{name}": value for name, value in result.items()}
        cluster.audit_outputs()
    return metrics


if __name__ == "__main__":
    run_scenario("zones", __doc__, measure_zones)
