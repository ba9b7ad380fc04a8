"""Measures the peers that the command line names, right after the product, and compares them."""

from __future__ import annotations

from bench.criu import measure_criu
from bench.floor import measure_floor
from bench.settings import Metrics, Settings

MAX_CRIU_CONCURRENCY = 8


def measure_peers(
    settings: Settings, read_count: int, cpus: list[int], concurrency: int
) -> dict[str, Metrics]:
    peers = {}
    if settings.floor_binary:
        peers["floor"] = measure_floor(settings.floor_binary, read_count, cpus, concurrency)
    # Each eager restore copies the whole image, so more of them at a time can exhaust memory.
    if concurrency <= MAX_CRIU_CONCURRENCY:
        for binary, modes in [
            (settings.criu_binary, ["criu_eager", "criu_lazy"]),
            (settings.mapping_criu_binary, ["criu_mapped"]),
        ]:
            if binary:
                directory = settings.work_directory
                peers.update(measure_criu(binary, modes, read_count, cpus, concurrency, directory))
    settings.details.append({"peers": peers})
    return peers


def compare_with_peers(name: str, value: float, peers: dict[str, Metrics]) -> Metrics:
    """Returns each peer's metric `name`, and how many times better the product's `value` is."""
    metrics = {}
    for peer_name, peer_metrics in peers.items():
        ratio = value / peer_metrics[name]
        metrics[f"{peer_name}_{name}"] = peer_metrics[name]
        metrics[f"{peer_name}_speedup"] = ratio if name.endswith("_per_s") else 1 / ratio
    return metrics
