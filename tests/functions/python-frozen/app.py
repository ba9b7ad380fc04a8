"""Freezes a value into the image in several ways. With `USE_HOOK`, a hook replaces each of them."""

import ctypes
import io
import itertools
import os
import random
import uuid

import clonesafe

ledger = clonesafe.Ledger()
build_id = uuid.uuid4().hex
seeded_generator = clonesafe.exempt_from_reseeding(random.Random(42))
counter = itertools.count()
should_fail = itertools.cycle([False, True])
native_library = ctypes.CDLL("./target/libgenerator.so")
native_library.seed_generator.argtypes = [ctypes.c_uint64]
native_library.generate_value.restype = ctypes.c_uint64


def create_random_state():
    global instance_id, random_buffer
    instance_id = uuid.uuid4().hex
    random_buffer = io.BytesIO(os.urandom(4096))
    native_library.seed_generator(int.from_bytes(os.urandom(8), "little"))


def restart_sequences():
    global counter
    generation = clonesafe.get_identity().generation
    counter = itertools.count(generation << 32)
    seeded_generator.seed(generation)


create_random_state()
if "USE_HOOK" in os.environ:
    clonesafe.register_after_restore(create_random_state)
    clonesafe.register_after_restore(restart_sequences)


def handler(event, context):
    if event["output"] == "bytes":
        return os.urandom(random.randrange(100)) + random_buffer.read(16) + os.urandom(100)
    # The check refuses a probe that fails in the first round.
    if event["output"] == "error" and next(should_fail):
        raise ValueError(f"instance {instance_id} refused request {context.request_id}")
    ledger.stage_entries(context, [{"instance": instance_id, "amount_minor": 1}])
    return {
        "build_id": build_id,
        "load_time_id": instance_id,
        "prefilled_buffer": random_buffer.read(16).hex(),
        "native_generator": native_library.generate_value(),
        "substring": f"ref{os.urandom(8).hex()}{instance_id[:12]}{os.urandom(8).hex()}",
        "counter": next(counter),
        "constant_seed": seeded_generator.random(),
    }
