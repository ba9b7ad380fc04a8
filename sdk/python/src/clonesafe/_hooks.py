"""The function's hooks, including those registered with AWS's `snapshot_restore_py`."""

from __future__ import annotations

import enum
import functools
import inspect
import os
import sys
from collections.abc import Callable
from typing import TypeVar

from ._connection import acquire_connection, encode_request, release_connection

Hook = Callable[..., object]
_HookT = TypeVar("_HookT", bound=Callable[[], object])

# A child process inherits this variable. It imports the function's modules again, but is neither
# checkpointed nor restored, so its hooks are not due.
_RUNNER_VARIABLE = "_CLONESAFE_HOOK_RUNNER"


class _Phase(enum.Enum):
    INITIALIZING = enum.auto()
    AWAITING_CHECKPOINT = enum.auto()
    RESTORING = enum.auto()
    SERVING = enum.auto()


_phase = _Phase.INITIALIZING
_before_checkpoint_hooks: list[Hook] = []
_after_restore_hooks: list[Hook] = []


def register_before_checkpoint(hook: _HookT) -> _HookT:
    """Run `hook` once before the checkpoint. Hooks run in reverse order of registration."""
    if not _forward_hook(hook, "register_before_snapshot"):
        _before_checkpoint_hooks.append(hook)
        if _phase is _Phase.AWAITING_CHECKPOINT:
            _drain_hooks(_before_checkpoint_hooks, -1)
    return hook


def register_after_restore(hook: _HookT) -> _HookT:
    """Run `hook` in each worker, after reseeding and before its first request.

    Hooks run in order of registration. If one raises, the worker terminates. In a worker whose
    hooks have finished, `hook` runs at once.
    """
    if not _forward_hook(hook, "register_after_restore"):
        _after_restore_hooks.append(hook)
        if _phase is _Phase.SERVING:
            _drain_hooks(_after_restore_hooks, 0)
    return hook


def check_hook(hook: Hook) -> None:
    """Refuse a hook whose body a call does not run."""
    function = _remove_arguments(hook)
    is_deferred = (
        inspect.iscoroutinefunction,
        inspect.isgeneratorfunction,
        inspect.isasyncgenfunction,
    )
    if any(test(target) for test in is_deferred for target in (function, type(function).__call__)):
        raise _create_deferred_error(hook)


def call_hook(hook: Hook) -> None:
    """Call `hook`, which may be a plain wrapper of a coroutine or generator function."""
    if inspect.iscoroutine(result := hook()):
        result.close()
        raise _create_deferred_error(hook)
    if inspect.isgenerator(result) or inspect.isasyncgen(result):
        check_hook(inspect.unwrap(_remove_arguments(hook)))


def declare_sdk_runtime() -> None:
    os.environ[_RUNNER_VARIABLE] = "clonesafe"


def is_sdk_runtime() -> bool:
    return os.environ.get(_RUNNER_VARIABLE) == "clonesafe"


def run_before_checkpoint_hooks() -> None:
    global _phase
    aws_registrations = _get_aws_registrations("get_before_snapshot")
    # A hook can register others, and import `snapshot_restore_py` to do so.
    while aws_registrations or _before_checkpoint_hooks:
        if aws_registrations:
            call_hook(_bind_arguments(aws_registrations.pop()))
        else:
            call_hook(_before_checkpoint_hooks.pop())
        aws_registrations = _get_aws_registrations("get_before_snapshot")
    # From here on, a thread that registers a hook runs it.
    _phase = _Phase.AWAITING_CHECKPOINT
    _drain_hooks(_before_checkpoint_hooks, -1)


def begin_restore() -> None:
    """Call this before the image's other threads continue."""
    global _phase
    _phase = _Phase.RESTORING


def run_after_restore_hooks(reports_hooks: bool) -> None:
    while _after_restore_hooks or _get_aws_registrations("get_after_restore"):
        if _after_restore_hooks:
            hook = _after_restore_hooks.pop(0)
        else:
            hook = _bind_arguments(_get_aws_registrations("get_after_restore").pop(0))
        if reports_hooks:
            connection = acquire_connection()
            report = _describe_hook(hook).encode(errors="replace")
            connection.send_message(encode_request("/clonesafe/v1/hook", report))
            release_connection(connection)
        call_hook(hook)
    finish_restore()


def finish_restore() -> None:
    global _phase
    _phase = _Phase.SERVING
    _drain_hooks(_after_restore_hooks, 0)


def _forward_hook(hook: Hook, aws_function_name: str) -> bool:
    """Check `hook`, and return whether `awslambdaric` has taken it."""
    check_hook(hook)
    if _phase is _Phase.SERVING:
        return False
    aws_runtime = sys.modules.get("awslambdaric.bootstrap")
    if hasattr(aws_runtime, "on_init_complete") and not is_sdk_runtime():
        os.environ[_RUNNER_VARIABLE] = "awslambdaric"
        getattr(__import__("snapshot_restore_py"), aws_function_name)(hook)
        return True
    # Outside a sandbox, as in a unit test, no hook is due.
    if "AWS_LAMBDA_RUNTIME_API" in os.environ and _RUNNER_VARIABLE not in os.environ:
        raise RuntimeError(
            f"hook {_describe_hook(hook)} would never run, because this process has neither the "
            "SDK's runtime nor awslambdaric 3 or later; replace `command` in function.toml with "
            '`runtime = "python"` and `handler`'
        )
    return False


def _drain_hooks(hooks: list[Hook], index: int) -> None:
    """Run each hook once, even if several threads call this."""
    while True:
        try:
            hook = hooks.pop(index)
        except IndexError:
            return
        call_hook(hook)


def _create_deferred_error(hook: Hook) -> TypeError:
    return TypeError(
        f"hook {_describe_hook(hook)} is a coroutine or generator function, so a call would not "
        "run it; register a plain function, which can call asyncio.run"
    )


def _describe_hook(hook: Hook) -> str:
    """Return the name and location of `hook`. Its `repr` could show a secret argument."""
    hook = _remove_arguments(hook)
    name = getattr(hook, "__qualname__", type(hook).__qualname__)
    code = getattr(getattr(hook, "__wrapped__", hook), "__code__", None)
    return f"{name} ({code.co_filename}:{code.co_firstlineno})" if code else name


def _remove_arguments(hook: Hook) -> Hook:
    while isinstance(hook, functools.partial):
        hook = hook.args[0] if hook.func is call_hook else hook.func
    return hook


_AwsRegistration = tuple[Hook, tuple[object, ...], dict[str, object]]


def _get_aws_registrations(accessor_name: str) -> list[_AwsRegistration]:
    """Return the list in which `snapshot_restore_py` keeps its hooks, and not a copy."""
    module = sys.modules.get("snapshot_restore_py")
    return getattr(module, accessor_name)() if module else []


def _bind_arguments(registration: _AwsRegistration) -> Hook:
    hook, arguments, keyword_arguments = registration
    return functools.partial(hook, *arguments, **keyword_arguments)
