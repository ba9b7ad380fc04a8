import random
from concurrent.futures import ThreadPoolExecutor

import numba
import numpy

executor = ThreadPoolExecutor(1)


@numba.njit
def draw_pair() -> tuple[float, float]:
    return random.random(), numpy.random.standard_normal()


def draw_values() -> dict[str, object]:
    names = ("numba_python", "numba_normal", "numba_pool_python", "numba_pool_normal")
    return dict(zip(names, draw_pair() + executor.submit(draw_pair).result()))
