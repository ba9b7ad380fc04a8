"""Reads and changes the state of the cluster's processes through /proc."""

from __future__ import annotations

import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from bench.settings import ALL_CPUS

# A process can exit at any time while it is being inspected.
EXIT_ERRORS = (FileNotFoundError, ProcessLookupError)


def read_stat_fields(pid: int) -> list[bytes]:
    """Returns the fields after the command's name, or none if the process has exited."""
    with suppress(*EXIT_ERRORS):
        return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    return []


def list_children_by_parent() -> dict[int, list[int]]:
    children: dict[int, list[int]] = {}
    for name in filter(str.isdigit, os.listdir("/proc")):
        if fields := read_stat_fields(int(name)):
            children.setdefault(int(fields[1]), []).append(int(name))
    return children


def list_levels(root_pids: list[int]) -> list[list[int]]:
    """Returns `root_pids`, their children, their grandchildren and so on."""
    children = list_children_by_parent()
    levels = [root_pids]
    while next_level := [child for pid in levels[-1] for child in children.get(pid, [])]:
        levels.append(next_level)
    return levels


def list_tree(root_pids: list[int]) -> list[int]:
    return [pid for level in list_levels(root_pids) for pid in level]


def read_cpu_seconds(pid: int) -> float:
    """Includes the children that `pid` has waited for."""
    return sum(map(int, read_stat_fields(pid)[11:15])) / os.sysconf("SC_CLK_TCK")


def read_private_mib(pid: int) -> float:
    """Returns anonymous memory plus page tables. Pages shared with a parent count in full."""
    with suppress(*EXIT_ERRORS):
        # Only a worker's init process has no descriptor. Its memory is the worker's.
        if not os.listdir(f"/proc/{pid}/fd"):
            return 0
        rows = map(bytes.split, Path(f"/proc/{pid}/status").read_bytes().splitlines())
        return sum(int(row[1]) for row in rows if row[0] in (b"RssAnon:", b"VmPTE:")) / 1024
    return 0


def read_steal_seconds() -> float:
    """Returns how long this machine's virtual CPUs have waited for physical ones since boot."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def count_descriptors(pid: int) -> int:
    return len(os.listdir(f"/proc/{pid}/fd"))


def count_mounts(pid: int) -> int:
    return Path(f"/proc/{pid}/mountinfo").read_bytes().count(b"\n")


def set_affinity(pids: Iterable[int], cpus: list[int]) -> None:
    for pid in pids:
        with suppress(*EXIT_ERRORS):
            for thread_id in os.listdir(f"/proc/{pid}/task"):
                with suppress(*EXIT_ERRORS):
                    os.sched_setaffinity(int(thread_id), cpus)


@contextmanager
def confine_children(cpus: list[int]) -> Iterator[None]:
    """Processes and threads that start within this block inherit `cpus`."""
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, ALL_CPUS)
