"""The functions that run the handlers of `os.register_at_fork` across a checkpoint.

The checkpoint executes this in any CPython process, so it uses only the standard library.
It then executes the SDK's `_generators.py` in `sdk_generators`.
"""

from __future__ import annotations

import functools
import gc
import importlib
import operator
import os
import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from asyncio import AbstractEventLoop
    from collections.abc import Callable
    from concurrent.futures import ThreadPoolExecutor
    from typing import Any

    Handler = Callable[[], object]

# Their handlers reseed nothing. They discard the threads, locks and event loop that a resume keeps,
# or the identity that belongs to the worker.
SKIPPED_PACKAGES = ("asyncio", "clonesafe", "concurrent", "logging", "multiprocessing", "threading")

# A record is a hash of a generator's state, and a flag that a restore can fill with random bytes.
HASH_LENGTH = FLAG_LENGTH = 8

child_handlers: list[Handler] = []
sdk_generators: dict[str, Any] = {}
generator_records = bytearray()
# The threads of an unreferenced executor would exit during the checkpoint.
replaced_executors: list[ThreadPoolExecutor] = []


def search_heap(search: Callable[[], list[Any]]) -> list[Any]:
    """Call `search`, a function of `gc`, so that it also sees frozen objects.

    The same objects are frozen afterwards, because the SDK finds late generators among the others.
    """
    if gc.get_freeze_count() == 0:
        return search()
    # No bytecode runs between these calls, so no other thread does.
    steps = (gc.get_objects, gc.unfreeze, search, gc.freeze)
    unfrozen_objects, _, results, _ = map(operator.methodcaller("__call__"), steps)
    if ctypes := sys.modules.get("ctypes"):
        for unfrozen_object in map(ctypes.py_object, unfrozen_objects):
            ctypes.pythonapi.PyObject_GC_UnTrack(unfrozen_object)
            ctypes.pythonapi.PyObject_GC_Track(unfrozen_object)
    return list(results)


def list_registered_handlers() -> list[list[Handler]]:
    """Return the interpreter's lists of `before`, `after_in_parent` and `after_in_child`.

    No API returns them, but each is the only list that refers to a newly registered handler.
    """
    markers = (lambda: None, lambda: None, lambda: None)
    os.register_at_fork(before=markers[0], after_in_parent=markers[1], after_in_child=markers[2])
    referrers = search_heap(functools.partial(gc.get_referrers, *markers))

    def count_markers(items: list[object]) -> int:
        return sum(item is marker for item in items for marker in markers)

    # A list of the search itself has all markers.
    lists = [referrer for referrer in referrers if type(referrer) is list]
    lists = [handlers for handlers in lists if count_markers(handlers) == 1]
    lists_by_marker = {handlers.pop(): handlers for handlers in lists}
    return [lists_by_marker[marker] for marker in markers]


def is_skipped(handler: Handler) -> bool:
    # These finish the work of `threading`'s handler, and fail without it.
    if getattr(handler, "__module__", None) == "gevent.threading":
        return True
    owner = getattr(handler, "__self__", None)
    if owner is None:
        return str(getattr(handler, "__module__", "")).partition(".")[0] in SKIPPED_PACKAGES
    thread_pools = sys.modules.get("concurrent.futures.thread")
    reseeding = sys.modules.get("clonesafe._reseeding")
    return id(owner) in {
        *map(id, vars(thread_pools).values() if thread_pools else ()),
        *getattr(reseeding, "_exempt_objects", ()),
    }


def is_dead_reference(error: BaseException) -> bool:
    """Return whether a handler has called a weak reference's target, which has been collected."""
    is_none_called = isinstance(error, TypeError) and "'NoneType' object is not callable" in str(
        error
    )
    return is_none_called or isinstance(error, ReferenceError)


def exit_after_failure(error: BaseException) -> None:
    # The exception's message could hold a secret, and a stopped thread the lock of `sys.stderr`.
    lines = [f"an at-fork child handler raised {type(error).__name__}:"]
    entry = error.__traceback__
    while entry := entry and entry.tb_next:
        code = entry.tb_frame.f_code
        lines.append(f"  {code.co_filename}:{entry.tb_lineno} in {code.co_name}")
    lines.append("These handlers cannot open connections. Use an after-restore hook for that.\n")
    try:
        os.write(2, "\n".join(lines).encode(errors="replace"))
    finally:
        os._exit(1)


def unblock_threads(before_handlers: list[Handler], parent_handlers: list[Handler]) -> None:
    """Call the parent handlers that only undo `Event.clear`: the waiting threads survive."""
    event_type = getattr(sys.modules.get("threading"), "Event", None)
    for handler in parent_handlers:
        event: Any = getattr(handler, "__self__", None)
        if type(event) is event_type and handler == event.set and event.clear in before_handlers:
            handler()


def adopt_finalizers(image_pid: int) -> None:
    """`multiprocessing` ends a pool's threads only in the process that has started them."""
    registry = getattr(sys.modules.get("multiprocessing.util"), "_finalizer_registry", {})
    for finalizer in list(registry.values()):
        if finalizer._pid == image_pid:
            finalizer._pid = os.getpid()


def hash_state(generator: Any) -> int:
    random = sys.modules.get("_random")
    if random and isinstance(generator, random.Random):
        # A subclass may override `getstate`.
        state = random.Random.getstate(generator)
    else:
        state = generator.state if hasattr(generator, "state") else generator.get_state(False)
    # Unlike that of a string, the hash of integers is the same in every process.
    return hash(tuple(repr(state).encode()))


def record_generators() -> None:
    """Reseed without the SDK, and so without exemptions: the host flags no constant seed."""
    generators = sdk_generators["select_generators"](search_heap(gc.get_objects))
    for generator in generators:
        generator_records.extend(hash_state(generator).to_bytes(HASH_LENGTH, "little", signed=True))
        generator_records.extend(bytes(FLAG_LENGTH))

    def generate_integer(bit_count: int) -> int:
        return int.from_bytes(os.urandom(bit_count // 8), "little")

    def reseed_flagged_generators() -> None:
        flags = memoryview(generator_records).cast("Q")[1::2]
        flagged_generators = [generator for generator, flag in zip(generators, flags) if flag]
        sdk_generators["reseed_generators"](flagged_generators, generate_integer)

    child_handlers.append(reseed_flagged_generators)


def prepare_reseeding() -> None:
    """Reseed through the SDK if the runtime has run none of its hooks, like `awslambdaric` 2."""
    try:
        reseeding = importlib.import_module("clonesafe._reseeding")
    except ModuleNotFoundError as error:
        # A pinned root filesystem may lack the SDK.
        if error.name != "clonesafe":
            raise
        record_generators()
        return
    vars(reseeding)["_is_rand_reseeded"] = True
    # A scan always finds the generator of `random`.
    if not reseeding._frozen_generators:
        reseeding.prepare_reseeding()
        child_handlers.append(reseeding.reseed_worker)


def save_exempt_generators() -> None:
    """A restore overwrites each `_random.Random` and each `torch.Generator`, even if exempt."""
    base_type = getattr(sys.modules.get("_random"), "Random", None)
    torch_type = getattr(sys.modules.get("torch"), "Generator", ())
    exempt_objects = getattr(sys.modules.get("clonesafe._reseeding"), "_exempt_objects", {})
    generator: Any
    for generator in list(exempt_objects.values()):
        if type(generator) is base_type:
            child_handlers.append(functools.partial(generator.setstate, generator.getstate()))
        elif isinstance(generator, torch_type):
            child_handlers.append(functools.partial(generator.set_state, generator.get_state()))


def reseed_before_handlers(handlers: list[Handler]) -> None:
    """The SDK reseeds only after `handlers`, which can draw values or start threads that do."""
    reseeding: Any = sys.modules.get("clonesafe._reseeding")
    if (
        getattr(reseeding, "_frozen_generators", None)
        and reseeding.reseed_worker not in child_handlers
        and any(getattr(handler, "__module__", None) != "random" for handler in handlers)
    ):
        child_handlers.append(reseeding.reseed_worker)


def call_aws_hook(hook: Callable[..., object], args: Any, kwargs: Any) -> None:
    result = hook(*args, **kwargs)
    # 0x2A0 has the flags of a generator, a coroutine and an asynchronous generator function.
    is_deferred = getattr(getattr(hook, "__code__", None), "co_flags", 0) & 0x2A0
    if is_deferred or type(result).__name__ == "coroutine":
        raise TypeError(
            f"hook {getattr(hook, '__qualname__', type(hook).__name__)} is a coroutine or "
            "generator function, so a call would not run it; register a plain function"
        )


def guard_aws_hooks() -> None:
    """Fail a restore whose hook `awslambdaric` only calls, unless the SDK checks the hooks."""
    aws_hooks = sys.modules.get("snapshot_restore_py")
    has_sdk_check = os.environ.get("_CLONESAFE_HOOK_RUNNER") == "clonesafe"
    if aws_hooks and not has_sdk_check and "clonesafe._aws_runtime" not in sys.modules:
        registrations = aws_hooks.get_after_restore()
        for index, registration in enumerate(registrations):
            registrations[index] = (call_aws_hook, registration, {})


def run_before_handlers() -> None:
    guard_aws_hooks()
    save_exempt_generators()
    prepare_reseeding()
    before_handlers, parent_handlers, registered_child_handlers = (
        [handler for handler in handlers if not is_skipped(handler)]
        for handlers in list_registered_handlers()
    )
    threading = sys.modules.get("threading")
    # The calling thread may get another ID.
    if threading and (update_id := getattr(threading.current_thread(), "_set_native_id", None)):
        child_handlers.append(update_id)
    child_handlers.append(functools.partial(adopt_finalizers, os.getpid()))
    reseed_before_handlers(registered_child_handlers)
    child_handlers.extend(registered_child_handlers)
    child_handlers.append(functools.partial(unblock_threads, before_handlers, parent_handlers))
    for handler in reversed(before_handlers):
        try:
            handler()
        except BaseException as error:
            # `os.fork` also prints the exception and continues.
            sys.__excepthook__(type(error), error, error.__traceback__)


def run_child_handlers() -> None:
    """Exit if a handler fails, because the worker would keep state that it was to replace."""
    for handler in child_handlers:
        try:
            handler()
        except BaseException as error:
            if not is_dead_reference(error):
                exit_after_failure(error)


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
    """Give each event loop a default executor that has no threads yet.

    A child handler reseeds a thread-local generator only on its own thread. That suffices after
    `fork`, where asyncio discards the loop and its executor, but a resume keeps both.
    """
    loop_class = getattr(sys.modules.get("asyncio"), "AbstractEventLoop", None)
    if loop_class and getattr(sys.modules.get("concurrent.futures.thread"), "_threads_queues", ()):
        for candidate in search_heap(gc.get_objects):
            if issubclass(type(candidate), loop_class):
                replace_default_executor(candidate)
