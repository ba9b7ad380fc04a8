"""Gives each event loop a default executor that has no threads yet.

A child handler reseeds a thread-local generator only on its own thread. That suffices after `fork`,
where asyncio discards the loop and its executor, but a resume keeps both.

The checkpoint executes this in any CPython process, before `prepare_fork.py`.
"""

from __future__ import annotations

import gc
import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from asyncio import AbstractEventLoop
    from concurrent.futures import ThreadPoolExecutor

# The threads of an unreferenced executor would exit during the checkpoint.
replaced_executors: list[ThreadPoolExecutor] = []


def replace_default_executor(loop: AbstractEventLoop) -> None:
    import copy
    import queue
    import threading
    from concurrent.futures import ThreadPoolExecutor

    # In uvloop the field is no attribute.
    for executor in (getattr(loop, "_default_executor", None), *gc.get_referents(loop)):
        if isinstance(executor, ThreadPoolExecutor):
            break
    else:
        return
    # Code can rely on the identity of an only thread, as with a `sqlite3` connection.
    if not executor._threads or executor._max_workers == 1:
        return
    replacement = copy.copy(executor)
    replacement._threads = set()
    replacement._work_queue = queue.SimpleQueue()
    replacement._idle_semaphore = threading.Semaphore(0)
    replaced_executors.append(executor)
    loop.set_default_executor(replacement)


def replace_default_executors() -> None:
    loop_class = getattr(sys.modules.get("asyncio"), "AbstractEventLoop", None)
    if loop_class and getattr(sys.modules.get("concurrent.futures.thread"), "_threads_queues", ()):
        # `get_objects` omits frozen objects.
        was_frozen = gc.get_freeze_count() > 0
        gc.unfreeze()
        for candidate in gc.get_objects():
            if issubclass(type(candidate), loop_class):
                replace_default_executor(candidate)
        if was_frozen:
            gc.freeze()


replace_default_executors()
