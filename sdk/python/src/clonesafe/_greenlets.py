"""Finds the greenlets of gevent and eventlet that a handler has spawned."""

from __future__ import annotations

import functools
import gc
import sys
import threading
import weakref
from typing import Any

# A plain set, which another thread can change while `list` copies it.
_greenlet_references: set[weakref.ref[Any]] = set()
_tracked_types: set[type] = set()


def track_spawns() -> tuple[type, ...]:
    """Record the spawns of each imported library from now on. Return the newly tracked types."""
    new_types = []
    for module_name, type_name, track_library in (
        ("gevent.greenlet", "Greenlet", _track_gevent),
        ("eventlet.greenthread", "GreenThread", _track_eventlet),
    ):
        module = sys.modules.get(module_name)
        greenlet_type = getattr(module, type_name, None)
        if greenlet_type and greenlet_type not in _tracked_types:
            _tracked_types.add(greenlet_type)
            track_library(module)
            new_types.append(greenlet_type)
    return tuple(new_types)


def track_late_imports() -> None:
    """Record the greenlets of a library that the last handler was the first to import."""
    if new_types := track_spawns():
        for item in gc.get_objects():
            if issubclass(type(item), new_types):
                _record_greenlet(item)


def list_greenlets() -> list[object]:
    """Return the unfinished recorded greenlets, except those that `threading` lists."""
    if not _greenlet_references:
        return []
    # The `ident` of a patched thread is the `id` of its greenlet. A dummy thread's may be stale.
    threads = threading.enumerate()
    thread_ids = {thread.ident for thread in threads if type(thread).__name__ != "_DummyThread"}
    greenlets = []
    for reference in list(_greenlet_references):
        greenlet = reference()
        if greenlet is None or greenlet.dead:
            _greenlet_references.discard(reference)
        elif id(greenlet) not in thread_ids:
            greenlets.append(greenlet)
    return greenlets


def _record_greenlet(greenlet: Any) -> None:
    # A periodic job from initialization may spawn a greenlet for each period.
    spawner = sys.modules["greenlet"].getcurrent()
    if spawner.parent is None or weakref.ref(spawner) in _greenlet_references:
        _greenlet_references.add(weakref.ref(greenlet, _greenlet_references.discard))


def _track_gevent(module: Any) -> None:
    module.Greenlet.add_spawn_callback(_record_greenlet)


def _track_eventlet(module: Any) -> None:
    initialize_greenlet, spawn_raw = module.GreenThread.__init__, module._spawn_n

    @functools.wraps(initialize_greenlet)
    def initialize_tracked_greenlet(greenlet: Any, *args: Any, **kwargs: Any) -> None:
        initialize_greenlet(greenlet, *args, **kwargs)
        _record_greenlet(greenlet)

    @functools.wraps(spawn_raw)
    def spawn_tracked(seconds: float, function: Any, args: Any, kwargs: Any) -> Any:
        timer, greenlet = spawn_raw(seconds, function, args, kwargs)
        # The greenlet of `tpool` never ends, and only delivers results.
        if getattr(function, "__module__", None) != "eventlet.tpool":
            _record_greenlet(greenlet)
        return timer, greenlet

    module.GreenThread.__init__, module._spawn_n = initialize_tracked_greenlet, spawn_tracked
