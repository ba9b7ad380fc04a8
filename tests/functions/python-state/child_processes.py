"""`multiprocessing` in a handler, with new objects and with objects from the image."""

import ctypes
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from multiprocessing.shared_memory import SharedMemory

libc = ctypes.CDLL(None)
libc.sem_open.restype = ctypes.POINTER(ctypes.c_char)
fork_context = multiprocessing.get_context("fork")


def create_objects():
    return fork_context.Lock(), fork_context.Queue(), SharedMemory(create=True, size=1)


image_objects = create_objects()
image_semaphore = libc.sem_open(b"/named", os.O_CREAT, 0o600, 0)


def increment_counter(lock, queue, memory):
    attached_memory = SharedMemory(memory.name)
    with lock:
        attached_memory.buf[0] += 1
        queue.put(attached_memory.buf[0])


def count_in_children(objects):
    _, queue, memory = objects
    for _ in range(2):
        fork_context.Process(target=increment_counter, args=objects).start()
    return [*sorted([queue.get(), queue.get()]), memory.buf[0]]


def share_objects(_context):
    libc.sem_post(libc.sem_open(b"/named", 0))
    wait_results = [libc.sem_trywait(image_semaphore) for _ in range(2)]
    return [count_in_children(image_objects), count_in_children(create_objects()), wait_results]


def run_pools(_context):
    with fork_context.Pool(2) as pool:
        sums = [sum(pool.map(abs, range(-4, 0)))]
    for method in ("fork", "spawn", "forkserver"):
        with ProcessPoolExecutor(1, multiprocessing.get_context(method)) as executor:
            sums.append(sum(executor.map(abs, range(-4, 0))))
    return sums


run_pools(None)
