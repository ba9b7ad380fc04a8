"""The page that the host rewrites before a worker's first instruction.

Nothing in the SDK takes a lock, because a stopped thread of the image would never release it.
"""

from __future__ import annotations

import mmap
import os
import struct
from collections.abc import Callable
from typing import NamedTuple, TypeVar

from ._errors import NotWorkerProcessError

_T = TypeVar("_T")

# The layout is specified in docs/reference/guest-protocol.md.
_PAGE_SIZE = 4096
_LAYOUT_VERSION = 1
_VERSION_FIELD = struct.Struct("<4xI")
_GENERATION_FIELD = struct.Struct("<8xQ")
_GENERATION_AND_ENTROPY = slice(8, 48)
_IDENTITY_FIELDS = struct.Struct("<8xQ32xI12x64s")

_page: mmap.mmap | None = None


class Identity(NamedTuple):
    """The identity of a worker, or of the initializing process before the checkpoint."""

    generation: int
    worker_id: str


def get_identity() -> Identity:
    """Return the current identity. Do not store it across the checkpoint."""
    if _page is None:
        raise NotWorkerProcessError
    generation, length, worker_id = _IDENTITY_FIELDS.unpack_from(_page)
    return Identity(generation, worker_id[:length].decode("ascii"))


def map_page(path: str = "/dev/sysgenid") -> None:
    """Map the page for the life of this process."""
    global _page
    with open(path, "rb", buffering=0) as file:
        page = mmap.mmap(file.fileno(), _PAGE_SIZE, mmap.MAP_SHARED, mmap.PROT_READ)
    (version,) = _VERSION_FIELD.unpack_from(page)
    if version != _LAYOUT_VERSION:
        raise RuntimeError(f"{path} has layout version {version}, expected {_LAYOUT_VERSION}")
    _page = page
    os.register_at_fork(after_in_child=_forget_page)


def _forget_page() -> None:
    # A child process has its parent's generation and counters, so it must not use them.
    global _page
    _page = None


def read_generation() -> int:
    """Return the generation, or 0 if this process has none."""
    return 0 if _page is None else int(_GENERATION_FIELD.unpack_from(_page)[0])


def read_epoch() -> tuple[int, int]:
    """Return a value that a restore and a fork both change, even if the page is not mapped."""
    return read_generation(), os.getpid()


def read_key() -> bytes | None:
    """Return the generation followed by the host's entropy, if this process has them."""
    return None if _page is None else _page[_GENERATION_AND_ENTROPY]


def run_in_one_generation(operation: Callable[[int], _T]) -> _T:
    """Call `operation` with the generation, and again if the checkpoint interrupted it.

    Every clone would otherwise finish the interrupted call with the image's state.
    """
    while True:
        generation = read_generation()
        result = operation(generation)
        if read_generation() == generation:
            return result
