import _random
import ctypes
import gc
import os
import platform
import random

import pytest
from numpy import random as numpy_random

import clonesafe
from clonesafe import _reseeding


def reseed_generators():
    _reseeding.prepare_reseeding()
    _reseeding.reseed_worker()


def test_frozen_generators_and_cached_values_are_reseeded(write_page):
    generators = [random.Random(1), random.Random(1)]
    assert generators[0].gauss(0, 1) == generators[1].gauss(0, 1)
    gc.freeze()
    reseed_generators()
    assert generators[0].gauss(0, 1) != generators[1].gauss(0, 1)


def test_subclass_of_the_native_base_class_is_reseeded(write_page):
    class Generator(_random.Random):
        pass

    generators = [Generator(1), Generator(1)]
    reseed_generators()
    assert generators[0].random() != generators[1].random(), "the generators keep their seed"


def test_discovery_runs_no_code_of_the_function(write_page):
    class LazyProxy:
        @property
        def __class__(self):
            raise AssertionError

    class UnseedableRandom(random.Random):
        def __init__(self):
            pass

        def seed(self, *args):
            raise AssertionError

    proxy, generator = LazyProxy(), UnseedableRandom()
    reseed_generators()
    assert proxy is not None
    assert generator.random() != UnseedableRandom().random()


def test_exempt_generators_keep_their_sequences(write_page):

    def create_generators():
        random.seed(1)
        numpy_random.seed(1)
        objects = [random.Random(1), numpy_random.RandomState(1), numpy_random.default_rng(1)]
        return [random, numpy_random, *objects]

    def draw_values(generators):
        return [generator.random() for generator in [*generators, *generators[-1].spawn(1)]]

    expected = draw_values(create_generators())
    generators = create_generators()
    reseed_generators()
    assert not set(draw_values(generators)) & set(expected)

    generators = [clonesafe.exempt_from_reseeding(generator) for generator in create_generators()]
    reseed_generators()
    assert draw_values(generators) == expected


def test_preparation_changes_no_generator(write_page):
    libc = ctypes.CDLL(None)
    libc.srand(1)
    expected = libc.rand()
    libc.srand(1)
    factories = [random.Random, numpy_random.RandomState, numpy_random.default_rng]
    generators = [factory(1) for factory in factories]
    _reseeding.prepare_reseeding()
    assert libc.rand() == expected
    for factory, generator in zip(factories, generators):
        assert generator.random() == factory(1).random(), f"{factory} was reseeded"


def test_cached_hostname_is_discarded(write_page, monkeypatch):
    platform.node()
    name = os.uname_result(("Linux", "worker", "1", "1", "x86_64"))
    with monkeypatch.context() as patches:
        patches.setattr(platform, "_uname_cache", platform.uname())
        patches.setattr(os, "uname", lambda: name)
        reseed_generators()
        assert platform.node() == "worker"


def test_exempting_another_type_is_an_error():
    with pytest.raises(TypeError, match="has type int"):
        clonesafe.exempt_from_reseeding(42)


@pytest.mark.parametrize("freezes_again", [False, True])
def test_generators_created_after_the_scan_are_reseeded(write_page, freezes_again):
    _reseeding.prepare_reseeding()
    factories = [random.Random, numpy_random.RandomState, numpy_random.default_rng]
    generators = [factory(1) for factory in factories]
    if freezes_again:
        gc.freeze()
    _reseeding.reseed_worker()
    for factory, generator in zip(factories, generators):
        assert generator.random() != factory(1).random(), f"{factory} keeps the image's state"
