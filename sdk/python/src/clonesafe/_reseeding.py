"""Finds the generators in the image, and reseeds them in each worker.

The heap is scanned and frozen before the checkpoint. A scan writes the reference count of every
object, which copies its page, so a worker scans only the objects that other threads created since.
"""

from __future__ import annotations

import _random
import ctypes
import gc
import operator
import random
import sys
import threading
import time
from typing import Any, TypeVar

from ._generators import get_reseed_functions, reseed_generators, select_generators
from ._worker_random import generate_bytes, generate_integer

_T = TypeVar("_T")

_IDLE_POLL_SECONDS = 0.02
_MAX_IDLE_WAIT_SECONDS = 5.0

# Holding the objects keeps their IDs from being reused.
_exempt_objects: dict[int, object] = {}
_frozen_generators: list[object] = []
_unfrozen_marker: list[object] = []
# Set by a checkpoint that makes each restore replace the whole state of the C library's `rand`.
_is_rand_reseeded = False

# `PyDLL` keeps the GIL during a call.
_libc = ctypes.PyDLL(None)
# The state of `random`: one word that describes the generator, then its 31 words.
_libc_random_state = (ctypes.c_uint32 * 32)()


def exempt_from_reseeding(generator: _T) -> _T:
    """Keep the state of a generator that was seeded on purpose, and return the generator.

    `generator` is a `random.Random`, a generator of NumPy, PyTorch, TensorFlow or Keras, or the
    module `random`, `numpy.random` or `torch` for its global generator.
    """
    target: Any = generator
    numpy_random = sys.modules.get("numpy.random")
    if target is random or (numpy_random and target is numpy_random):
        target = target.seed.__self__ if target is random else target.mtrand._rand
    elif (torch := sys.modules.get("torch")) and target is torch:
        target = torch.default_generator
    if not isinstance(target, (*get_reseed_functions(), *_list_indirect_types())):
        raise TypeError(f"generator has type {type(target).__name__}, which is never reseeded")
    # A NumPy generator contains a bit generator, which contains a seed sequence.
    while target is not None:
        _exempt_objects[id(target)] = target
        target = getattr(target, "_bit_generator", None) or getattr(target, "_seed_seq", None)
    return generator


def prepare_reseeding() -> None:
    """Find the generators. None is changed, because a thread of the initialization may use it."""
    _wait_for_idle_threads()
    gc.unfreeze()
    gc.collect()
    freeze_heap()
    _warm_up_reseeding()


def freeze_heap() -> None:
    """Call `gc.freeze`, and record the generators that it hides from `gc.get_objects`."""
    global _frozen_generators, _unfrozen_marker
    steps = (gc.unfreeze, gc.get_objects, gc.freeze, list)
    # `map` runs in C, so no other thread gets the GIL between these calls.
    _, heap, _, _unfrozen_marker = map(operator.methodcaller("__call__"), steps)
    _frozen_generators = select_generators(heap)


def reseed_worker() -> None:
    new_objects = gc.get_objects()
    if not any(candidate is _unfrozen_marker for candidate in new_objects):
        # Another thread has called `gc.freeze` since the scan.
        freeze_heap()
        new_objects = []
    _reseed_generators(_frozen_generators + select_generators(new_objects))


def _wait_for_idle_threads() -> None:
    """Let a loader thread finish, so that its objects are frozen and no worker has to scan them."""
    deadline = time.monotonic() + _MAX_IDLE_WAIT_SECONDS
    while threading.active_count() > 1 and time.monotonic() < deadline:
        start_cpu_time = time.process_time()
        time.sleep(_IDLE_POLL_SECONDS)
        if time.process_time() - start_cpu_time < _IDLE_POLL_SECONDS / 4:
            return


def _warm_up_reseeding() -> None:
    """Reseed a new generator of each type in use, so that no worker runs that code first."""
    used_types = {_random.Random, *map(type, _frozen_generators)}
    for base_type, reseed_function in get_reseed_functions().items():
        # Only NumPy has an abstract base class. The function's own subclasses are not constructed.
        for sample_type in used_types & {base_type, *_list_numpy_subclasses(base_type)}:
            sample = getattr(sample_type, "from_seed", sample_type)(0)
            reseed_function(sample, generate_integer(256))
    for name in ("srand", "initstate", "seed48"):
        getattr(_libc, name)


def _list_numpy_subclasses(base_type: type) -> list[type]:
    subclasses: list[type] = base_type.__subclasses__()
    return [item for item in subclasses if item.__module__.startswith("numpy.")]


def _reseed_generators(generators: list[object]) -> None:
    _reseed_libc()
    generators = [generator for generator in generators if id(generator) not in _exempt_objects]
    reseed_generators(generators, generate_integer)


def _list_indirect_types() -> list[type]:
    """Return NumPy's wrapper of another generator, and the type that the restore itself reseeds."""
    modules = map(sys.modules.get, ("numpy.random", "torch"))
    return [module.Generator for module in modules if module]


def _reseed_libc() -> None:
    """Reseed `random`, `rand` and the `drand48` family.

    `srandom` takes 32 bits, so two of 77,000 workers would probably share a seed. This replaces
    the whole state instead.
    """
    # In glibc `rand` is `random`. In musl it has 64 bits of its own, of which `srand` sets 32.
    if not _is_rand_reseeded:
        _libc.srand(generate_integer(31))
    _libc.initstate(1, _libc_random_state, ctypes.sizeof(_libc_random_state))
    memoryview(_libc_random_state).cast("B")[4:] = generate_bytes(31 * 4)
    # The additive generator has its full period only if one word is odd.
    _libc_random_state[1] |= 1
    _libc.seed48(generate_bytes(6))
