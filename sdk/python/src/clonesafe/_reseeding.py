"""Finds the generators in the image, and reseeds them in each worker.

The heap is scanned and frozen before the checkpoint. A scan writes the reference count of every
object, which copies its page, so a worker scans only the objects that other threads created since.
Generators are changed in place, because bound methods such as `random.random` keep referring to the
original object.
"""

from __future__ import annotations

import ctypes
import gc
import operator
import random
import sys
import threading
import time
from collections.abc import Callable
from typing import Any, TypeVar

from ._worker_random import generate_bytes, generate_integer

_T = TypeVar("_T")

_SEED_BITS = 256
_IDLE_POLL_SECONDS = 0.02
_MAX_IDLE_WAIT_SECONDS = 5.0

# Holding the objects keeps their IDs from being reused.
_exempt_objects: dict[int, object] = {}
_frozen_generators: list[object] = []
_unfrozen_marker: list[object] = []

# `PyDLL` keeps the GIL during a call.
_libc = ctypes.PyDLL(None)
# The state of `random`: one word that describes the generator, then its 31 words.
_libc_random_state = (ctypes.c_uint32 * 32)()


def exempt_from_reseeding(generator: _T) -> _T:
    """Keep the state of a generator that was seeded on purpose, and return the generator.

    `generator` is a `random.Random`, a NumPy `Generator`, `RandomState`, `BitGenerator` or
    `SeedSequence`, or the module `random` or `numpy.random` for its global generator.
    """
    target: Any = generator
    numpy_random = sys.modules.get("numpy.random")
    if target is random or (numpy_random and target is numpy_random):
        target = target.seed.__self__ if target is random else target.mtrand._rand
    if not isinstance(target, (*_get_reseed_functions(), *_list_wrapper_types())):
        raise TypeError(f"generator has type {type(target).__name__}, which is never reseeded")
    # A NumPy generator contains a bit generator, which contains a seed sequence.
    while target is not None:
        _exempt_objects[id(target)] = target
        target = getattr(target, "_bit_generator", None) or getattr(target, "_seed_seq", None)
    return generator


def prepare_reseeding() -> None:
    """Find the generators. One that cannot be reseeded fails here, and so fails the deploy."""
    _wait_for_idle_threads()
    gc.unfreeze()
    gc.collect()
    freeze_heap()
    _reseed_generators(_frozen_generators)


def freeze_heap() -> None:
    """Call `gc.freeze`, and record the generators that it hides from `gc.get_objects`."""
    global _frozen_generators, _unfrozen_marker
    steps = (gc.unfreeze, gc.get_objects, gc.freeze, list)
    # `map` runs in C, so no other thread gets the GIL between these calls.
    _, heap, _, _unfrozen_marker = map(operator.methodcaller("__call__"), steps)
    _frozen_generators = _select_generators(heap)


def reseed_worker() -> None:
    new_objects = gc.get_objects()
    if not any(candidate is _unfrozen_marker for candidate in new_objects):
        # Another thread has called `gc.freeze` since the scan.
        freeze_heap()
        new_objects = []
    _reseed_generators(_frozen_generators + _select_generators(new_objects))


def _wait_for_idle_threads() -> None:
    """Let a loader thread finish, so that its objects are frozen and no worker has to scan them."""
    deadline = time.monotonic() + _MAX_IDLE_WAIT_SECONDS
    while threading.active_count() > 1 and time.monotonic() < deadline:
        start_cpu_time = time.process_time()
        time.sleep(_IDLE_POLL_SECONDS)
        if time.process_time() - start_cpu_time < _IDLE_POLL_SECONDS / 4:
            return


def _select_generators(objects: list[object]) -> list[object]:
    generator_types = tuple(_get_reseed_functions())
    # `isinstance` would read `__class__`, which evaluates lazy proxy objects.
    return [candidate for candidate in objects if issubclass(type(candidate), generator_types)]


def _reseed_generators(generators: list[object]) -> None:
    _reseed_libc()
    _reseed_uuid()
    for generator_type, reseed_function in _get_reseed_functions().items():
        for generator in generators:
            if isinstance(generator, generator_type) and id(generator) not in _exempt_objects:
                reseed_function(generator)


def _get_reseed_functions() -> dict[type, Callable[[Any], None]]:
    """Return the reseed function for each type of generator, in the order of reseeding."""
    reseed_functions: dict[type, Callable[[Any], None]] = {random.Random: _reseed_random}
    if numpy_random := sys.modules.get("numpy.random"):
        reseed_functions[numpy_random.SeedSequence] = _reseed_seed_sequence
        reseed_functions[numpy_random.BitGenerator] = _reseed_bit_generator
        reseed_functions[numpy_random.RandomState] = _discard_cached_normal
    return reseed_functions


def _list_wrapper_types() -> list[type]:
    """Return the types of generator that have no state apart from another generator."""
    numpy_random = sys.modules.get("numpy.random")
    return [numpy_random.Generator] if numpy_random else []


def _reseed_random(generator: random.Random) -> None:
    # This also clears the value that `gauss` caches. A subclass's `seed` may refuse to run.
    random.Random.seed(generator, generate_integer(_SEED_BITS))


def _reseed_seed_sequence(sequence: Any) -> None:
    # `spawn` derives children from the sequence, not from the generator's state. The attributes
    # are read-only, so the constructor is the only way to change them.
    sys.modules["numpy.random"].SeedSequence.__init__(
        sequence,
        generate_integer(_SEED_BITS),
        spawn_key=sequence.spawn_key,
        pool_size=sequence.pool_size,
    )


def _reseed_bit_generator(bit_generator: Any) -> None:
    bit_generator.state = type(bit_generator)(generate_integer(_SEED_BITS)).state


def _discard_cached_normal(random_state: Any) -> None:
    # Normal values are made in pairs. This consumes the image's cached value if there is one, and
    # otherwise caches one from the bit generator, which has already been reseeded.
    random_state.standard_normal()


def _reseed_uuid() -> None:
    """Give `uuid1` a random node for each worker.

    Its clock sequence has only 14 bits, and libuuid keeps both that and the node in the image.
    """
    if uuid := sys.modules.get("uuid"):
        multicast_bit = 1 << 40
        vars(uuid).update(_generate_time_safe=None, _node=generate_integer(48) | multicast_bit)


def _reseed_libc() -> None:
    """Reseed `random`, `rand` and the `drand48` family.

    `srandom` takes 32 bits, so two of 77,000 workers would probably share a seed. This replaces
    the whole state instead.
    """
    # In glibc `rand` is `random`. In musl it has its own state.
    _libc.srand(generate_integer(31))
    _libc.initstate(1, _libc_random_state, ctypes.sizeof(_libc_random_state))
    memoryview(_libc_random_state).cast("B")[4:] = generate_bytes(31 * 4)
    # The additive generator has its full period only if one word is odd.
    _libc_random_state[1] |= 1
    _libc.seed48(generate_bytes(6))
