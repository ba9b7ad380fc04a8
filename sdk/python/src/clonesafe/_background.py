"""Finds the threads and tasks that outlive a handler, whose SQL would join the next request."""

from __future__ import annotations

import asyncio
import collections
import concurrent.futures
import functools
import threading
import time
import weakref
from typing import Any

from ._consumers import list_busy_consumers
from ._greenlets import list_greenlets, start_pending_links, track_late_imports
from ._jobs import list_jobs, track_running_futures

_COMPLETION_TIMEOUT_S = 1.0
_POLL_INTERVAL_S = 0.001
# Their threads and tasks run no statement of their own. A pool's jobs are listed separately.
_POOL_MODULES = ("anyio.", "concurrent.futures.thread", "psycopg_pool.", "sentry_sdk.", "tqdm.")
_WAITER_MODULES = ("asyncio.locks", "asyncio.queues", "psycopg_pool.")

# Plain sets, which another thread can change while `list` copies them.
_loop_references: set[weakref.ref[Any]] = set()
_futures: set[concurrent.futures.Future[Any]] = set()


def track_work() -> None:
    """Record each event loop and each future of a thread pool from now on."""
    submit: Any = concurrent.futures.ThreadPoolExecutor.submit

    def track_uvloop(loop_type: Any, /, **keywords: Any) -> None:
        super(asyncio.AbstractEventLoop, loop_type).__init_subclass__(**keywords)
        # It derives only from the abstract class, and the function has yet to import it.
        if loop_type.__module__ == "uvloop":
            _track_loops(loop_type)

    @functools.wraps(submit)
    def submit_tracked(*args: Any, **kwargs: Any) -> Any:
        future = submit(*args, **kwargs)
        _futures.add(future)
        future.add_done_callback(_futures.discard)
        return future

    track_running_futures()
    _track_loops(asyncio.BaseEventLoop)
    asyncio.AbstractEventLoop.__init_subclass__ = classmethod(track_uvloop)  # type: ignore[method-assign,assignment]
    concurrent.futures.ThreadPoolExecutor.submit = submit_tracked  # type: ignore[method-assign]


def _track_loops(loop_type: Any) -> None:
    initialize_loop = loop_type.__init__

    @functools.wraps(initialize_loop)
    def initialize_tracked_loop(loop: Any) -> None:
        initialize_loop(loop)
        _loop_references.add(weakref.ref(loop, _loop_references.discard))

    loop_type.__init__ = initialize_tracked_loop


def list_work(package_name: str) -> set[object]:
    """Return the unfinished threads, greenlets, jobs, tasks and callbacks outside pools.

    A callback counts if it is defined in `package_name` or will start a coroutine. Libraries
    schedule others all the time.
    """
    work: set[object] = {future for future in list(_futures) if not future.done()}
    work.update(list_greenlets(), list_jobs())
    for thread in threading.enumerate():
        target = getattr(thread, "_target", None) or type(thread)
        is_pool_thread = str(getattr(target, "__module__", "")).startswith(_POOL_MODULES)
        if thread is not threading.current_thread() and not is_pool_thread:
            work.add(thread)
    callback_counts: collections.Counter[object] = collections.Counter()
    for loop in _list_open_loops():
        for task in asyncio.all_tasks(loop):
            frame = getattr(task.get_coro(), "cr_frame", None)
            if not (frame and frame.f_globals.get("__name__", "").startswith(_WAITER_MODULES)):
                work.add(task)
        for handle in [*getattr(loop, "_ready", ()), *getattr(loop, "_scheduled", ())]:
            if not handle.cancelled() and _is_own_callback(handle, package_name):
                # A periodic callback has a new handle for each period.
                code = getattr(handle._callback, "__code__", None)
                callback_counts[code] += 1
                work.add((code, callback_counts[code]))
    return work


def _is_own_callback(handle: Any, package_name: str) -> bool:
    module_name = str(getattr(handle._callback, "__module__", ""))
    return module_name.partition(".")[0] == package_name or any(
        map(asyncio.iscoroutine, handle._args or ())
    )


def create_report(
    package_name: str, earlier_work: set[object], consumers: dict[object, Any]
) -> str:
    """Return the header for `invocation/next`.

    When the handler began, `earlier_work` existed and `consumers` were idle.
    """
    track_late_imports()
    start_pending_links()
    work = list_work(package_name)
    if work - earlier_work or consumers:
        _wait_for_threads(work - earlier_work, consumers)
        work = list_work(package_name)
    if work - earlier_work or list_busy_consumers(consumers):
        return "Clonesafe-Background-Work: running\r\n"
    return ""


def _wait_for_threads(work: set[object], consumers: dict[object, Any]) -> None:
    """Wait for jobs and for the threads that are no daemons. Their SQL is read-only meanwhile."""
    deadline = time.monotonic() + _COMPLETION_TIMEOUT_S
    # This lets gevent remove the dummy threads of finished greenlets.
    time.sleep(0)
    futures = [item for item in work if isinstance(item, concurrent.futures.Future)]
    concurrent.futures.wait(futures, _COMPLETION_TIMEOUT_S)
    while time.monotonic() < deadline and not work.isdisjoint(list_jobs()):
        time.sleep(_POLL_INTERVAL_S)
    for item in work:
        if isinstance(item, threading.Thread) and not item.daemon and item.is_alive():
            item.join(deadline - time.monotonic())
    while time.monotonic() < deadline and any(map(_is_running, list_busy_consumers(consumers))):
        time.sleep(_POLL_INTERVAL_S)


def _is_running(consumer: Any) -> bool:
    """Return whether `consumer` is a thread, or a task whose loop runs on another thread."""
    return isinstance(consumer, threading.Thread) or consumer.get_loop().is_running()


def _list_open_loops() -> list[Any]:
    loops = [reference() for reference in list(_loop_references)]
    return [loop for loop in loops if loop and not loop.is_closed()]
