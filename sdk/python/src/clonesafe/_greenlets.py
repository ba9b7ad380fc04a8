"""Finds the greenlets of gevent and eventlet that a handler has spawned."""

from __future__ import annotations

import functools
import gc
import importlib
import inspect
import sys
import threading
import weakref
from types import FrameType
from typing import Any

# A plain set, which another thread can change while `list` copies it.
_greenlet_references: set[weakref.ref[Any]] = set()
# Each recorded greenlet by its `id`, also after its end, when its `link` callbacks run.
_recorded_greenlets: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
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
            if issubclass(type(item), new_types) or _is_raw_greenlet(item):
                _record_greenlet(item)


def start_pending_links() -> None:
    """Start the `link` callbacks of finished greenlets, which have no greenlet until then."""
    for reference in list(_greenlet_references):
        greenlet: Any = reference()
        if hasattr(greenlet, "has_links") and greenlet.dead and greenlet.has_links():
            sys.modules["gevent"].sleep(0)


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


def _is_raw_greenlet(item: Any) -> bool:
    """Return whether `item` is a child of a hub, and has no `Greenlet` or `GreenThread` type."""
    raw_types = (
        sys.modules["greenlet"].greenlet,
        getattr(sys.modules.get("gevent._greenlet_primitives"), "TrackedRawGreenlet", None),
    )
    # Only a thread's main greenlet has no parent.
    return type(item) in raw_types and getattr(item.parent, "parent", None) is not None


def _is_recorded_link(greenlet: Any, frame: FrameType | None) -> bool:
    """Return whether the outermost caller of `frame` has a recorded greenlet as an argument."""
    if frame is None or not _is_raw_greenlet(greenlet):
        return False
    while frame.f_back:
        frame = frame.f_back
    names, variadic_name, _, values = inspect.getargvalues(frame)
    arguments = [values.get(name) for name in names]
    if isinstance(variadic_arguments := values.get(variadic_name or ""), tuple):
        arguments.extend(variadic_arguments)
    return any(id(argument) in _recorded_greenlets for argument in arguments)


def _record_greenlet(greenlet: Any) -> None:
    _recorded_greenlets[id(greenlet)] = greenlet
    _greenlet_references.add(weakref.ref(greenlet, _greenlet_references.discard))


def _record_spawn(greenlet: Any) -> None:
    # A periodic job from initialization may spawn a greenlet for each period.
    spawner = sys.modules["greenlet"].getcurrent()
    if (
        spawner.parent is None
        or id(spawner) in _recorded_greenlets
        or _is_recorded_link(spawner, inspect.currentframe())
    ):
        _record_greenlet(greenlet)


def _track_gevent(module: Any) -> None:
    def create_raw_greenlet(greenlet_type: type, *args: Any) -> Any:
        greenlet = greenlet_type(*args)
        _record_spawn(greenlet)
        return greenlet

    module.Greenlet.add_spawn_callback(_record_spawn)
    # `spawn_raw` calls one of these. A wrapper of it would miss `from gevent import spawn_raw`.
    hub_globals = vars(importlib.import_module("gevent.hub"))
    for name in hub_globals.keys() & {"RawGreenlet", "TrackedRawGreenlet"}:
        hub_globals[name] = functools.partial(create_raw_greenlet, hub_globals[name])
    _track_links(sys.modules["greenlet"])


def _track_links(module: Any) -> None:
    """Record the greenlets of `link` callbacks, which gevent creates in compiled code."""
    previous_tracer, raw_type = module.gettrace(), module.greenlet

    def trace_switch(event: str, greenlets: tuple[Any, Any]) -> None:
        origin = greenlets[0]
        if type(origin) is raw_type and _is_recorded_link(origin, origin.gr_frame):
            _record_greenlet(origin)
        if previous_tracer is not None:
            previous_tracer(event, greenlets)

    module.settrace(trace_switch)


def _track_eventlet(module: Any) -> None:
    initialize_greenlet, spawn_raw = module.GreenThread.__init__, module._spawn_n

    @functools.wraps(initialize_greenlet)
    def initialize_tracked_greenlet(greenlet: Any, *args: Any, **kwargs: Any) -> None:
        initialize_greenlet(greenlet, *args, **kwargs)
        _record_spawn(greenlet)

    @functools.wraps(spawn_raw)
    def spawn_tracked(seconds: float, function: Any, args: Any, kwargs: Any) -> Any:
        timer, greenlet = spawn_raw(seconds, function, args, kwargs)
        # The greenlet of `tpool` never ends, and only delivers results.
        if getattr(function, "__module__", None) != "eventlet.tpool":
            _record_spawn(greenlet)
        return timer, greenlet

    module.GreenThread.__init__, module._spawn_n = initialize_tracked_greenlet, spawn_tracked
