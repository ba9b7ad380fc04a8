"""Uses libraries that defend themselves only against fork, and libraries that keep threads."""

import asyncio
import ctypes
import gc
import io
import logging
import logging.handlers
import os
import queue
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import grpc
import numpy
import uuid_utils
import uvloop

native_library = ctypes.CDLL("./native.so")
native_library.generate_value.restype = ctypes.c_uint64

seed_lock = threading.Lock()
seed = 0


def reseed_generator():
    global seed
    seed = random.getrandbits(64)
    seed_lock.release()


os.register_at_fork(before=seed_lock.acquire, after_in_child=reseed_generator)

pool = ThreadPoolExecutor(2)

log_records, log_text = queue.Queue(), io.StringIO()
logging.handlers.QueueListener(log_records, logging.StreamHandler(log_text)).start()
logger = logging.Logger("function")
logger.addHandler(logging.handlers.QueueHandler(log_records))

server = grpc.server(ThreadPoolExecutor(2))
methods = {"Echo": grpc.unary_unary_rpc_method_handler(lambda request, context: request)}
server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("Test", methods)])
server_address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
server.start()
channel = grpc.insecure_channel(server_address)

loop = uvloop.new_event_loop()
loop_thread = threading.Thread(target=loop.run_forever, daemon=True)
loop_thread.start()
idle_loop = asyncio.new_event_loop()
single_thread_loop = asyncio.new_event_loop()
single_thread_loop.set_default_executor(ThreadPoolExecutor(1))


def get_single_thread():
    return single_thread_loop.run_until_complete(asyncio.to_thread(threading.current_thread))


image_single_thread = get_single_thread()


async def generate_on_executor():
    return str(await asyncio.to_thread(uuid_utils.uuid4))


def call_server(channel):
    return channel.unary_unary("/Test/Echo")(b"text") == b"text"


def write_log():
    marker = os.urandom(8).hex()
    logger.warning(marker)
    log_records.join()
    return marker in log_text.getvalue()


async def resolve_names():
    """Keep libuv's thread pool busy."""
    for _ in range(5):
        await asyncio.gather(*(loop.getaddrinfo("localhost", port) for port in range(1, 9)))
    return True


def handler(event, context):
    with grpc.insecure_channel(server_address, [("grpc.use_local_subchannel_pool", 1)]) as other:
        checks = {"grpc": call_server(channel), "new_grpc_channel": call_server(other)}
    matrix = numpy.ones((256, 256))
    pool.submit(signal.pthread_kill, threading.get_ident(), 0).result()
    checks |= {
        "pool": sum(pool.map(abs, range(10))) == 45,
        "openblas": (matrix @ matrix).min() == 256,
        "openmp": native_library.count_team_threads() == 3,
        "logging": write_log(),
        "libuv": asyncio.run_coroutine_threadsafe(resolve_names(), loop).result(),
        "threading": loop_thread.is_alive() and loop_thread in threading.enumerate(),
        "single_thread_executor": get_single_thread() is image_single_thread,
        "native_id": threading.current_thread().native_id == threading.get_native_id(),
    }
    return {
        "uuid_utils": str(uuid_utils.uuid4()),
        "asyncio_executor": idle_loop.run_until_complete(generate_on_executor()),
        "uvloop_executor": asyncio.run_coroutine_threadsafe(generate_on_executor(), loop).result(),
        "own_handler": f"{seed:x}",
        "plugin": f"{native_library.generate_value():x}",
        "random": random.randbytes(8).hex(),
        "pid": os.getpid(),
        "main_thread_id": threading.get_native_id(),
        "checks": {name: int(has_passed) for name, has_passed in checks.items()},
    }


handler({}, None)
gc.freeze()
