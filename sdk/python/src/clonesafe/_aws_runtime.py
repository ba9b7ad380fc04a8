"""Makes a function distinct under `awslambdaric`, through the hooks that it runs."""

from __future__ import annotations

import functools
from collections.abc import Callable
from types import ModuleType

from . import _hooks, _multiprocessing, _reseeding


def install_hooks(aws_hooks: ModuleType) -> None:
    """Register with `snapshot_restore_py` before the function does.

    The first hook runs last before the checkpoint, and first after the restore.
    """
    aws_hooks.register_before_snapshot(_prepare_checkpoint, aws_hooks.get_after_restore())
    for name in ("register_before_snapshot", "register_after_restore"):
        setattr(aws_hooks, name, _check_registrations(getattr(aws_hooks, name)))


def _prepare_checkpoint(after_restore_registrations: list[object]) -> None:
    # The SDK's runtime takes these steps itself, and reseeds before other threads continue.
    if _hooks.is_sdk_runtime():
        return
    _multiprocessing.stop_servers()
    _reseeding.prepare_reseeding()
    after_restore_registrations.insert(0, (_reseeding.reseed_worker, (), {}))

    def finish_restore() -> None:
        # A hook can append further ones, which `awslambdaric` still runs.
        if after_restore_registrations[-1] is last_registration:
            _hooks.finish_restore()
        else:
            after_restore_registrations.append(last_registration)

    last_registration: object = (finish_restore, (), {})
    after_restore_registrations.append(last_registration)


def _check_registrations(register: Callable[..., object]) -> Callable[..., object]:
    # The parameter has its name from `snapshot_restore_py`.
    @functools.wraps(register)
    def register_checked(func: _hooks.Hook, *args: object, **kwargs: object) -> _hooks.Hook:
        _hooks.check_hook(func)
        register(functools.partial(_hooks.call_hook, functools.partial(func, *args, **kwargs)))
        return func

    return register_checked
