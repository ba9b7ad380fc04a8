"""The types of generator, and how each is reseeded.

Generators are changed in place, because bound methods such as `random.random` keep referring to the
original object. The checkpoint also executes this file in a process that lacks the SDK, so it
imports neither another module of the SDK nor a library of generators.
"""

from __future__ import annotations

import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

_SEED_BITS = 256


def select_generators(objects: list[object]) -> list[object]:
    generator_types = tuple(get_reseed_functions())
    # `isinstance` would read `__class__`, which evaluates lazy proxy objects.
    return [candidate for candidate in objects if issubclass(type(candidate), generator_types)]


def reseed_generators(generators: list[object], generate_integer: Callable[[int], int]) -> None:
    """`generate_integer` returns the given number of random bits."""
    _reseed_uuid(generate_integer(48))
    # Its cache has the hostname of the initialization, which is no worker's ID.
    if hasattr(platform := sys.modules.get("platform"), "_uname_cache"):
        vars(platform)["_uname_cache"] = None
    # This seeds `Dropout`, and the random operators of sessions that a worker creates.
    if set_seed := getattr(sys.modules.get("onnxruntime"), "set_seed", None):
        set_seed(generate_integer(56))
    for generator_type, reseed_function in get_reseed_functions().items():
        for generator in generators:
            if isinstance(generator, generator_type):
                reseed_function(generator, generate_integer(_SEED_BITS))


def get_reseed_functions() -> dict[type, Callable[[Any, int], None]]:
    """Return the reseed function for each type of generator, in the order of reseeding."""
    reseed_functions: dict[type, Callable[[Any, int], None]] = {}
    # This is the base class of `random.Random`.
    if random := sys.modules.get("_random"):
        reseed_functions[random.Random] = _reseed_random
    if numpy_random := sys.modules.get("numpy.random"):
        reseed_functions[numpy_random.SeedSequence] = _reseed_seed_sequence
        reseed_functions[numpy_random.BitGenerator] = _reseed_bit_generator
        reseed_functions[numpy_random.RandomState] = _discard_cached_normal
    if tensorflow_random := sys.modules.get("tensorflow.python.ops.stateful_random_ops"):
        reseed_functions[tensorflow_random.Generator] = tensorflow_random.Generator.reset_from_seed
    if keras_random := sys.modules.get("keras.src.random.seed_generator"):
        reseed_functions[keras_random.SeedGenerator] = _reseed_seed_generator
    return reseed_functions


def _reseed_random(generator: Any, seed: int) -> None:
    # A subclass's `seed` may refuse to run.
    sys.modules["_random"].Random.seed(generator, seed)
    # `gauss` caches a value.
    if (random := sys.modules.get("random")) and issubclass(type(generator), random.Random):
        generator.gauss_next = None


def _reseed_seed_sequence(sequence: Any, seed: int) -> None:
    # `spawn` derives children from the sequence, not from the generator's state. The attributes
    # are read-only, so the constructor is the only way to change them.
    sys.modules["numpy.random"].SeedSequence.__init__(
        sequence, seed, spawn_key=sequence.spawn_key, pool_size=sequence.pool_size
    )


def _reseed_bit_generator(bit_generator: Any, seed: int) -> None:
    if type(bit_generator) is sys.modules["numpy.random"].MT19937:
        # Every process with NumPy has one, and CPython expands a seed to its state much faster.
        *words, index = sys.modules["_random"].Random(seed).getstate()
        bit_generator.state = {"bit_generator": "MT19937", "state": {"key": words, "pos": index}}
    else:
        bit_generator.state = type(bit_generator)(seed).state


def _discard_cached_normal(random_state: Any, _seed: int) -> None:
    # Normal values are made in pairs. This consumes the image's cached value if there is one, and
    # otherwise caches one from the bit generator, which has already been reseeded.
    random_state.standard_normal()


def _reseed_seed_generator(generator: Any, seed: int) -> None:
    # The words are a seed and a counter. Under some backends they are signed and have 32 bits.
    generator.state.assign([seed % 2**31, (seed >> 31) % 2**30])


def _reseed_uuid(node: int) -> None:
    """Give `uuid1` a random node for each worker.

    Its clock sequence has only 14 bits, and libuuid keeps both that and the node in the image.
    """
    if uuid := sys.modules.get("uuid"):
        multicast_bit = 1 << 40
        vars(uuid).update(_generate_time_safe=None, _node=node | multicast_bit)
