"""The function's hooks, including those registered with AWS's `snapshot_restore_py`."""

import functools
import sys
from collections.abc import Callable
from typing import TypeVar

from ._connection import acquire_connection, encode_request, release_connection

Hook = Callable[[], object]
_HookT = TypeVar("_HookT", bound=Hook)

_before_checkpoint_hooks: list[Hook] = []
# Each hook with the message that reports its start to the host.
_after_restore_hooks: list[tuple[Hook, bytes]] = []


def register_before_checkpoint(hook: _HookT) -> _HookT:
    """Run `hook` once before the checkpoint. Hooks run in reverse order of registration."""
    _before_checkpoint_hooks.append(hook)
    return hook


def register_after_restore(hook: _HookT) -> _HookT:
    """Run `hook` in each worker, after reseeding and before its first request.

    Hooks run in order of registration. If one raises, the worker terminates.
    """
    _after_restore_hooks.append((hook, _encode_report(hook)))
    return hook


def run_before_checkpoint_hooks() -> None:
    for hook in reversed(_before_checkpoint_hooks + _list_aws_hooks("get_before_snapshot")):
        hook()


def run_after_restore_hooks(reports_hooks: bool) -> None:
    aws_hooks = [(hook, _encode_report(hook)) for hook in _list_aws_hooks("get_after_restore")]
    for hook, report in _after_restore_hooks + aws_hooks:
        if reports_hooks:
            connection = acquire_connection()
            connection.send_message(report)
            release_connection(connection)
        hook()


def _encode_report(hook: Hook) -> bytes:
    """Encode the name and location of `hook`. Its `repr` could show a secret argument."""
    while isinstance(hook, functools.partial):
        hook = hook.func
    name = getattr(hook, "__qualname__", type(hook).__qualname__)
    code = getattr(getattr(hook, "__wrapped__", hook), "__code__", None)
    location = f" ({code.co_filename}:{code.co_firstlineno})" if code else ""
    return encode_request("/clonesafe/v1/hook", f"{name}{location}".encode(errors="replace"))


def _list_aws_hooks(accessor_name: str) -> list[Hook]:
    module = sys.modules.get("snapshot_restore_py")
    registrations = getattr(module, accessor_name)() if module else []
    return [functools.partial(hook, *args, **kwargs) for hook, args, kwargs in registrations]
