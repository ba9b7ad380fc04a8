"""The function's hooks, including those registered with AWS's `snapshot_restore_py`."""

import functools
import sys
from collections.abc import Callable
from typing import TypeVar

Hook = Callable[[], object]
_HookT = TypeVar("_HookT", bound=Hook)

_before_checkpoint_hooks: list[Hook] = []
_after_restore_hooks: list[Hook] = []


def register_before_checkpoint(hook: _HookT) -> _HookT:
    """Run `hook` once before the checkpoint. Hooks run in reverse order of registration."""
    _before_checkpoint_hooks.append(hook)
    return hook


def register_after_restore(hook: _HookT) -> _HookT:
    """Run `hook` in each worker, after reseeding and before its first request.

    Hooks run in order of registration. If one raises, the worker terminates.
    """
    _after_restore_hooks.append(hook)
    return hook


def run_before_checkpoint_hooks() -> None:
    for hook in reversed(_before_checkpoint_hooks + _list_aws_hooks("get_before_snapshot")):
        hook()


def run_after_restore_hooks() -> None:
    for hook in _after_restore_hooks + _list_aws_hooks("get_after_restore"):
        hook()


def _list_aws_hooks(accessor_name: str) -> list[Hook]:
    module = sys.modules.get("snapshot_restore_py")
    registrations = getattr(module, accessor_name)() if module else []
    return [functools.partial(hook, *args, **kwargs) for hook, args, kwargs in registrations]
