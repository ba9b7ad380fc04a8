"""Runs the at-fork `before` handlers, freezes the heap and defines `run_child_handlers`.

The checkpoint executes this in any CPython process, so it uses only the standard library.
"""

from __future__ import annotations

import gc
import os
import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    Handler = Callable[[], object]

# Their handlers reseed nothing. They discard the threads, locks and event loop that a resume keeps,
# or the identity that belongs to the worker.
SKIPPED_PACKAGES = ("asyncio", "clonesafe", "concurrent", "logging", "multiprocessing", "threading")


def list_registered_handlers() -> list[list[Handler]]:
    """Return the interpreter's lists of `before` and `after_in_child` handlers.

    No API returns them, but each is the only list that refers to a newly registered handler.
    """
    markers = (lambda: None, lambda: None)
    os.register_at_fork(before=markers[0], after_in_child=markers[1])
    # `get_referrers` omits frozen objects.
    gc.unfreeze()
    lists = [referrer for referrer in gc.get_referrers(*markers) if type(referrer) is list]
    lists_by_marker = {handlers.pop(): handlers for handlers in lists}
    return [lists_by_marker[marker] for marker in markers]


def is_skipped(handler: Handler) -> bool:
    owner = getattr(handler, "__self__", None)
    if owner is None:
        return str(getattr(handler, "__module__", "")).partition(".")[0] in SKIPPED_PACKAGES
    thread_pools = sys.modules.get("concurrent.futures.thread")
    reseeding = sys.modules.get("clonesafe._reseeding")
    return id(owner) in {
        *map(id, vars(thread_pools).values() if thread_pools else ()),
        *getattr(reseeding, "_exempt_objects", ()),
    }


def run_handlers(handlers: list[Handler]) -> None:
    for handler in handlers:
        try:
            handler()
        except BaseException as error:
            # `os.fork` also prints the exception and continues.
            sys.__excepthook__(type(error), error, error.__traceback__)


def run_child_handlers() -> None:
    if calling_thread:
        calling_thread._set_native_id()
    run_handlers(child_handlers)


threading = sys.modules.get("threading")
calling_thread = threading.current_thread() if threading else None
if not hasattr(calling_thread, "_set_native_id"):
    calling_thread = None
before_handlers, child_handlers = (
    [handler for handler in handlers if not is_skipped(handler)]
    for handlers in list_registered_handlers()
)
run_handlers(before_handlers[::-1])
# A collection writes to the header of each object that it visits, which copies its page.
gc.freeze()
