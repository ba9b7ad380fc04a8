"""Returns one value from each library, all of which initialization has already used.

`DISABLED_RESEEDER` names a function of the SDK to replace, as a negative control.
"""

import ctypes
import gc
import mmap
import os
import random
import secrets
import socket
import ssl
import tempfile
import threading
import time
import uuid

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

import clonesafe
from clonesafe import _generators, _reseeding

MADV_WIPEONFORK = 18

if name := os.environ.get("DISABLED_RESEEDER"):
    [module] = [module for module in (_generators, _reseeding) if hasattr(module, name)]
    setattr(module, name, lambda *_: None)

libc = ctypes.CDLL(None)
libc.drand48.restype = ctypes.c_double
gauss_generator = random.Random()
normal_state = np.random.RandomState()
parent_generator = np.random.default_rng()
seed_sequence = np.random.SeedSequence()
wiped_page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)
wiped_page.madvise(MADV_WIPEONFORK)


def generate_file_name():
    with tempfile.NamedTemporaryFile() as file:
        return file.name


def read_wiped_seed():
    """Detects a clone as BoringSSL does."""
    if not any(wiped_page[:16]):
        wiped_page[:16] = os.urandom(16)
    return wiped_page[:16]


GENERATORS = {
    "random_module": random.random,
    "random_object": random.Random().random,
    "random_gauss": lambda: gauss_generator.gauss(0, 1),
    "numpy_global": np.random.random,
    "numpy_random_state": np.random.RandomState(1).random,
    "numpy_cached_normal": normal_state.standard_normal,
    "numpy_pcg64": np.random.default_rng().random,
    "numpy_philox": np.random.Generator(np.random.Philox()).random,
    "numpy_sfc64": np.random.Generator(np.random.SFC64()).random,
    "numpy_spawn": lambda: parent_generator.spawn(1)[0].random(),
    "numpy_seed_sequence": lambda: np.random.default_rng(seed_sequence).random(),
    "uuid1": lambda: uuid.uuid1().node,
    "uuid4": uuid.uuid4,
    "secrets": secrets.token_hex,
    "tempfile": generate_file_name,
    "ssl": lambda: ssl.RAND_bytes(16),
    "cryptography": lambda: X25519PrivateKey.generate().private_bytes_raw(),
    "libc_random": lambda: (libc.random(), libc.rand()),
    "libc_drand48": libc.drand48,
    "wipe_on_fork": read_wiped_seed,
    "sdk_id": clonesafe.generate_id,
    "sdk_nonce": clonesafe.generate_nonce,
    "sdk_random": clonesafe.WorkerRandom().random,
}
for generate in GENERATORS.values():
    generate()
exempt_generator = clonesafe.exempt_from_reseeding(random.Random(1))

thread_values = []


def draw_first_value_in_worker(generator, image_hostname):
    """Wakes often, so it would draw from the image's state if it ran before the reseeding."""
    while socket.gethostname() == image_hostname:
        time.sleep(0.001)
    thread_values.append(generator.random())


thread = threading.Thread(
    target=draw_first_value_in_worker, args=(random.Random(), socket.gethostname())
)
thread.start()
gc.freeze()


def handler(event, context):
    values = {name: generate() for name, generate in GENERATORS.items()}
    thread.join()
    values.update(random_in_thread=thread_values[0], exempt=exempt_generator.random())
    return {name: repr(value) for name, value in values.items()}
