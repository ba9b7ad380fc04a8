import itertools
import os

import pytest

import clonesafe
from clonesafe import _generation_page, _identifiers, _worker_random


def test_ids_nonces_and_identity_follow_the_generation_page(write_page):
    for generation in (5, 2**63 - 1):
        write_page(generation)
        prefix = f"{generation:016x}"
        ids = {clonesafe.generate_id()[:32] for _ in range(100)}
        nonces = {clonesafe.generate_nonce().hex() for _ in range(100)}
        assert len(ids) == len(nonces) == 100
        assert all(value.startswith(prefix) for value in ids | nonces)
        assert clonesafe.get_identity() == (generation, f"w-{prefix}")
    assert (len(clonesafe.generate_id()), len(clonesafe.generate_nonce())) == (48, 12)


def test_nonce_counter_fails_instead_of_wrapping(write_page, monkeypatch):
    monkeypatch.setattr(_identifiers, "_nonce_counter", itertools.count(2**32 - 1))
    assert clonesafe.generate_nonce()[8:] == b"\xff" * 4
    with pytest.raises(OverflowError):
        clonesafe.generate_nonce()


def test_call_that_the_checkpoint_interrupts_is_repeated(write_page):
    def restore_during_call(generation):
        write_page(2)
        return generation

    assert _generation_page.run_in_one_generation(restore_during_call) == 2


def test_output_differs_if_only_the_generation_or_only_the_entropy_does(write_page, monkeypatch):
    outputs = []
    for generation, entropy in [(1, bytes(32)), (1, bytes(32)), (2, bytes(32)), (1, b"x" * 32)]:
        monkeypatch.setattr(_worker_random, "_block_indexes", itertools.count())
        write_page(generation, entropy)
        outputs.append(clonesafe.generate_bytes(100))
    assert outputs[0] == outputs[1]
    assert len(set(outputs)) == 3


def test_generator_covers_the_requested_range(write_page):
    generator = clonesafe.WorkerRandom()
    assert [len(generator.randbytes(length)) for length in (0, 1, 64, 65)] == [0, 1, 64, 65]
    assert {generator.getrandbits(3) for _ in range(500)} == set(range(8))
    assert {int(generator.random() * 10) for _ in range(500)} == set(range(10))


def test_child_process_gets_no_id_and_its_own_random_bytes(write_page):
    reader, writer = os.pipe()
    process_id = os.fork()
    if process_id == 0:
        try:
            clonesafe.generate_id()
        except clonesafe.NotWorkerProcessError:
            os.write(writer, clonesafe.generate_bytes(16))
        finally:
            os._exit(0)
    os.close(writer)
    child_output = os.read(reader, 16)
    os.waitpid(process_id, 0)
    assert len(child_output) == 16
    assert child_output != clonesafe.generate_bytes(16)
