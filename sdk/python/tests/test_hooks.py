import functools
import os

import pytest

from clonesafe import _hooks, register_after_restore, register_before_checkpoint

REGISTRARS = [register_before_checkpoint, register_after_restore]


@pytest.fixture(autouse=True)
def reset_hooks(monkeypatch):
    monkeypatch.setattr(_hooks, "_phase", _hooks._Phase.INITIALIZING)
    monkeypatch.setattr(_hooks, "_before_checkpoint_hooks", [])
    monkeypatch.setattr(_hooks, "_after_restore_hooks", [])
    monkeypatch.setattr(os, "environ", {})


async def coroutine_hook():
    pass


def generator_hook():
    yield


class CoroutineObject:
    async def __call__(self):
        pass


@pytest.mark.parametrize("register", REGISTRARS)
@pytest.mark.parametrize(
    "hook", [coroutine_hook, generator_hook, functools.partial(coroutine_hook), CoroutineObject()]
)
def test_hook_that_a_call_does_not_run_is_refused(register, hook):
    with pytest.raises(TypeError, match="a call would not run it"):
        register(hook)


def test_wrapper_that_returns_a_coroutine_fails():
    register_after_restore(lambda: coroutine_hook())
    with pytest.raises(TypeError, match="a call would not run it"):
        _hooks.run_after_restore_hooks(reports_hooks=False)


def test_hooks_that_hooks_register_run_in_order():
    events = []

    def register_event(register, name):
        register(lambda: events.append(name))

    register_event(register_before_checkpoint, "first before")
    register_before_checkpoint(lambda: register_event(register_before_checkpoint, "nested before"))
    register_after_restore(lambda: register_event(register_after_restore, "nested after"))
    register_event(register_after_restore, "second after")
    _hooks.run_before_checkpoint_hooks()
    register_event(register_before_checkpoint, "late before")
    assert events == ["nested before", "first before", "late before"]

    events.clear()
    _hooks.begin_restore()
    _hooks.run_after_restore_hooks(reports_hooks=False)
    register_event(register_before_checkpoint, "before, in a worker")
    register_event(register_after_restore, "late after")
    assert events == ["second after", "nested after", "late after"]


@pytest.mark.parametrize("register", REGISTRARS)
def test_hook_is_refused_under_a_runtime_that_runs_none(register):
    os.environ["AWS_LAMBDA_RUNTIME_API"] = "127.0.0.1:9001"
    with pytest.raises(RuntimeError, match="would never run"):
        register(print)
    _hooks.declare_sdk_runtime()
    assert register(print) is print


def test_decorated_generator_function_fails():
    register_after_restore(functools.wraps(generator_hook)(lambda: generator_hook()))
    with pytest.raises(TypeError, match="a call would not run it"):
        _hooks.run_after_restore_hooks(reports_hooks=False)
