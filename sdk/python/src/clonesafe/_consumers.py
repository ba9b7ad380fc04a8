"""Finds the threads and tasks that have taken a job from a queue during a handler."""

from __future__ import annotations

import asyncio
import threading
from collections.abc import Iterable
from typing import Any

from ._late_work import find_awaited_queue


def list_idle_consumers(work: Iterable[object]) -> dict[object, Any]:
    """Return each thread and task of `work` that waits in a queue's `get`, with that queue."""
    queues = {item: _find_awaited_queue(item) for item in work}
    return {item: jobs for item, jobs in queues.items() if jobs is not None}


def list_busy_consumers(consumers: dict[object, Any]) -> list[object]:
    """Return those of `consumers` that have a job, or will take one from their queue."""
    # In this order, a consumer that takes the last job between the two checks counts as busy.
    return [
        item
        for item, jobs in consumers.items()
        if _is_alive(item) and (not jobs.empty() or _find_awaited_queue(item) is None)
    ]


def _is_alive(item: Any) -> bool:
    return bool(item.is_alive() if isinstance(item, threading.Thread) else not item.done())


def _find_awaited_queue(item: object) -> Any:
    if isinstance(item, threading.Thread):
        return find_awaited_queue(item.ident or 0)
    if isinstance(item, asyncio.Task):
        coroutine: Any = item.get_coro()
        # On another thread, it may have removed a job without having left `get`.
        if getattr(coroutine, "cr_running", False):
            return None
        while task_frame := getattr(coroutine, "cr_frame", None):
            if task_frame.f_code is asyncio.Queue.get.__code__:
                return task_frame.f_locals["self"]
            coroutine = coroutine.cr_await
    return None
