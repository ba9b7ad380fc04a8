"""Finds the unfinished jobs that run on a pool's thread or in a child process."""

from __future__ import annotations

import concurrent.futures.thread
import functools
import gc
import sys
import threading
from typing import Any

# Plain sets, which another thread can change while `list` copies them.
_running_futures: set[object] = set()
_busy_gevent_pools: set[object] = set()
_tracked_pool_types: set[type] = set()


def track_running_futures() -> None:
    """Record each job of a `ThreadPoolExecutor` until its future's callbacks have returned."""
    item_type: Any = concurrent.futures.thread._WorkItem
    run_item = item_type.run

    @functools.wraps(run_item)
    def run_tracked(item: Any, *args: Any) -> None:
        _running_futures.add(item.future)
        try:
            run_item(item, *args)
        finally:
            _running_futures.discard(item.future)
            # The traceback of a failed job refers to this frame, which would close a cycle.
            del item

    item_type.run = run_tracked


def list_jobs() -> set[object]:
    """Return a key for each unfinished job. Jobs that a pool only counts get an index."""
    _track_gevent_pools()
    jobs: set[object] = {*list(_running_futures), *_list_processes()}
    for thread in threading.enumerate():
        if type(thread).__module__.startswith("anyio.") and _count_queued_items(thread, "queue"):
            jobs.add(("anyio", thread))
    for pool in list(_busy_gevent_pools):
        job_count = _count_queued_items(pool, "task_queue")
        jobs.update((pool, index) for index in range(job_count))
        if not job_count:
            _busy_gevent_pools.discard(pool)
    # `tpool` calls `task_done` on neither queue, so each counts all items that it has received.
    tpool = sys.modules.get("eventlet.tpool")
    if getattr(tpool, "_rspq", None) is not None:
        job_count = _count_queued_items(tpool, "_reqq") - _count_queued_items(tpool, "_rspq")
        jobs.update(("tpool", index) for index in range(job_count))
    return jobs


def _count_queued_items(owner: object, queue_name: str) -> int:
    return getattr(getattr(owner, queue_name, None), "unfinished_tasks", None) or 0


def _list_processes() -> list[object]:
    """Omit daemons, and the processes of pools and managers, whose types belong to a context."""
    module: Any = sys.modules.get("multiprocessing")
    if not hasattr(module, "active_children"):
        return []
    children = module.active_children()
    return [child for child in children if isinstance(child, module.Process) and not child.daemon]


def _track_gevent_pools() -> None:
    pool_type: Any = getattr(sys.modules.get("gevent.threadpool"), "ThreadPool", None)
    if pool_type is None or pool_type in _tracked_pool_types:
        return
    _tracked_pool_types.add(pool_type)
    spawn_job = pool_type.spawn

    @functools.wraps(spawn_job)
    def spawn_tracked(pool: Any, /, *args: Any, **kwargs: Any) -> Any:
        result = spawn_job(pool, *args, **kwargs)
        _busy_gevent_pools.add(pool)
        return result

    pool_type.spawn = spawn_tracked
    # gevent imports the module on first use, so the last handler may already have spawned a job.
    _busy_gevent_pools.update(
        item for item in gc.get_objects() if issubclass(type(item), pool_type)
    )
