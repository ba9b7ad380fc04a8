"""IDs and nonces that are unique by construction, and IDs that a request determines.

A generation belongs to one worker, and a counter value to one call in that worker.
"""

import itertools
from collections.abc import Iterator
from hashlib import sha1

from ._context import Context
from ._errors import NotWorkerProcessError
from ._generation_page import run_in_one_generation
from ._worker_random import generate_bytes

_URL_NAMESPACE = bytes.fromhex("6ba7b8119dad11d180b400c04fd430c8")

_id_counter = itertools.count()
_nonce_counter = itertools.count()


def generate_id() -> str:
    """Return an ID that no other call in the cluster returns.

    Its 48 hex digits are the generation, a counter value and 64 random bits.
    """
    return (_allocate_value(_id_counter, 8) + generate_bytes(8)).hex()


def generate_nonce() -> bytes:
    """Return 12 bytes that no other call in the cluster returns, as AES-GCM requires.

    The value is predictable, so it is not a secret or an ECDSA nonce. A worker has 2**32 nonces.
    """
    return _allocate_value(_nonce_counter, 4)


def derive_id(context: Context, label: str) -> str:
    """Return a UUID that depends only on the function's name, the request ID and `label`.

    Send it as another service's idempotency key. It is predictable, so it is not a secret.
    """
    # This is uuid.uuid5, whose module every image would otherwise hold.
    name = " ".join([f"clonesafe:{context.function_name}", context.request_id, label])
    value = bytearray(sha1(_URL_NAMESPACE + name.encode(), usedforsecurity=False).digest())
    value[6] = value[6] & 0x0F | 0x50
    value[8] = value[8] & 0x3F | 0x80
    text = value.hex()
    return f"{text[:8]}-{text[8:12]}-{text[12:16]}-{text[16:20]}-{text[20:32]}"


def _allocate_value(counter: Iterator[int], counter_size: int) -> bytes:
    generation, index = run_in_one_generation(lambda generation: (generation, next(counter)))
    if generation == 0:
        raise NotWorkerProcessError
    if index >> (8 * counter_size):
        raise OverflowError(f"this worker has used all values of its {counter_size}-byte counter")
    return generation.to_bytes(8, "big") + index.to_bytes(counter_size, "big")
