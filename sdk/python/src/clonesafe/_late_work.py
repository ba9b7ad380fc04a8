"""Finds the work of a failed handler, which could stage with the next request's stored context.

Unlike `_background`, this records nothing and imports nothing, so it costs other requests no time.
"""

from __future__ import annotations

import gc
import os
import sys
import threading
import traceback
from collections.abc import Callable
from typing import Any

# The module and name of each type of job, and whether an instance can still run.
_JOB_TYPES: list[tuple[str, str, Callable[[Any], object]]] = [
    ("asyncio", "Task", lambda task: not task.done() and not task.get_loop().is_closed()),
    ("concurrent.futures", "Future", lambda future: not future.done()),
    ("greenlet", "greenlet", lambda greenlet: greenlet.parent and not greenlet.dead),
    ("threading", "Timer", threading.Thread.is_alive),
]


def has_late_work() -> bool:
    return _has_busy_thread() or _has_unfinished_job()


def _has_busy_thread() -> bool:
    """Return whether a thread runs the function's own code, and is no idle consumer of a queue."""
    task_root = os.environ.get("LAMBDA_TASK_ROOT", os.getcwd())
    # A new thread may not have entered its target yet.
    targets = {thread.ident: getattr(thread, "_target", None) for thread in threading.enumerate()}
    for thread_id, top_frame in sys._current_frames().items():
        codes: list[Any] = [frame.f_code for frame, _ in traceback.walk_stack(top_frame)]
        codes.append(getattr(targets.get(thread_id), "__code__", None))
        is_own = any(code and code.co_filename.startswith(task_root) for code in codes)
        if is_own and not _is_idle_consumer(thread_id):
            return True
    return False


def _is_idle_consumer(thread_id: int) -> bool:
    jobs = find_awaited_queue(thread_id)
    # The thread can take the last job after the first call.
    return jobs is not None and jobs.empty() and find_awaited_queue(thread_id) is jobs


def find_awaited_queue(thread_id: int) -> Any:
    """Return the `queue.Queue` in whose `get` a thread waits, or None."""
    frame = sys._current_frames().get(thread_id)
    caller = frame and frame.f_code is threading.Condition.wait.__code__ and frame.f_back
    queue = sys.modules.get("queue")
    if caller and queue and caller.f_code is queue.Queue.get.__code__:
        return caller.f_locals["self"]
    return None


def _has_unfinished_job() -> bool:
    # The image's objects are frozen, so this lists only those of the worker.
    objects = gc.get_objects()
    for module_name, type_name, can_run in _JOB_TYPES:
        job_type: Any = getattr(sys.modules.get(module_name), type_name, ())
        if any(issubclass(type(item), job_type) and can_run(item) for item in objects):
            return True
    return False
