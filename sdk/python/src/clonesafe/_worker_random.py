"""The SDK's random generator: keyed BLAKE2b in counter mode."""

import itertools
import os
import random
from hashlib import blake2b

from ._generation_page import read_key, run_in_one_generation

_FLOAT_BITS = 53
_block_indexes = itertools.count()


def generate_bytes(length: int) -> bytes:
    """Return `length` cryptographically secure bytes that no other worker produces.

    The key includes the generation, so the output differs even if a host repeats its entropy.
    """
    if length < 0:
        raise ValueError(f"length is {length}, expected at least 0")
    return run_in_one_generation(lambda _: _generate_blocks(length))


def _generate_blocks(length: int) -> bytes:
    key = read_key()
    if key is None:
        return os.urandom(length)
    output = bytearray()
    while len(output) < length:
        output += blake2b(next(_block_indexes).to_bytes(16, "little"), key=key).digest()
    return bytes(output[:length])


def generate_integer(bit_count: int) -> int:
    """Return a non-negative integer of `bit_count` random bits."""
    if bit_count < 0:
        raise ValueError(f"bit_count is {bit_count}, expected at least 0")
    return int.from_bytes(generate_bytes((bit_count + 7) // 8), "little") >> (-bit_count % 8)


class WorkerRandom(random.SystemRandom):
    """The `random` interface to `generate_bytes`. It is safe to store in the image."""

    def random(self) -> float:
        return generate_integer(_FLOAT_BITS) / (1 << _FLOAT_BITS)

    def getrandbits(self, k: int) -> int:
        return generate_integer(k)

    def randbytes(self, n: int) -> bytes:
        return generate_bytes(n)

    def gauss(self, mu: float = 0.0, sigma: float = 1.0) -> float:
        # The inherited method caches a second value for the next call.
        return self.normalvariate(mu, sigma)
