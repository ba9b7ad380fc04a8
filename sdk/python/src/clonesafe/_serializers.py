"""Makes the libraries that refuse each subclass of `float` accept a payload's `RoundedFloat`."""

from __future__ import annotations

import functools
import sys
from collections.abc import Callable
from typing import Any

from . import _json
from ._import_hook import call_after_import
from ._json import RoundedFloat

Function = Callable[..., Any]


class _Wrapper:
    """Calls `adapter` if a `RoundedFloat` can exist. Like a built-in function, it never binds."""

    def __init__(self, module: Any, name: str, adapter: Function) -> None:
        self._function, self._adapter, self._name = getattr(module, name), adapter, name
        functools.update_wrapper(self, self._function)
        self.__module__ = module.__name__

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        if _json.has_rounded_floats:
            return self._adapter(self._function, *args, **kwargs)
        return self._function(*args, **kwargs)

    def __reduce__(self) -> str:
        return self._name


def register_adapters() -> None:
    call_after_import("msgspec", _adapt_msgspec)
    call_after_import("orjson", _adapt_orjson)
    call_after_import("yaml", _adapt_yaml)


def _wrap_function(module: Any, name: str, adapter: Function) -> None:
    if callable(getattr(module, name, None)):
        setattr(module, name, _Wrapper(module, name, adapter))


def _extend_hook(hook: Function | None, embed_json: Function | None) -> Function:
    """Return an encoder's hook for unknown types. Without `embed_json`, it rounds the number."""

    def encode_value(value: object) -> object:
        if isinstance(value, RoundedFloat):
            return embed_json(value.text) if embed_json and value.text else float(value)
        if hook:
            return hook(value)
        raise TypeError(f"Encoding objects of type {type(value).__name__} is unsupported")

    return encode_value


def _adapt_orjson() -> None:
    orjson = sys.modules["orjson"]

    def call_dumps(
        dumps: Function, value: object, /, default: Function | None = None, option: Any = None
    ) -> Any:
        hook = _extend_hook(default, getattr(orjson, "Fragment", None))
        return dumps(value, hook, option or 0)

    _wrap_function(orjson, "dumps", call_dumps)


def _adapt_msgspec() -> None:
    msgspec = sys.modules["msgspec"]
    if not hasattr(msgspec, "Raw"):
        return
    _wrap_function(msgspec, "convert", _call_with_plain_floats)
    _wrap_function(msgspec, "to_builtins", functools.partial(_call_with_hook, None))
    for module, embed_json in ((msgspec.json, msgspec.Raw), (msgspec.msgpack, None)):
        _wrap_function(module, "encode", functools.partial(_call_with_hook, embed_json))
        module.Encoder = _create_encoder_class(module.Encoder, embed_json)


def _call_with_hook(
    embed_json: Function | None, function: Function, /, *args: Any, **kwargs: Any
) -> Any:
    kwargs["enc_hook"] = _extend_hook(kwargs.get("enc_hook"), embed_json)
    return function(*args, **kwargs)


def _create_encoder_class(encoder_class: type, embed_json: Function | None) -> type:
    """Return a class that constructs an `encoder_class`, which cannot have a subclass."""

    class Factory(type):
        def __call__(cls, *args: Any, **kwargs: Any) -> Any:
            return _call_with_hook(embed_json, encoder_class, *args, **kwargs)

        def __instancecheck__(cls, instance: object) -> bool:
            return isinstance(instance, encoder_class)

        def __getattr__(cls, name: str) -> Any:
            return getattr(encoder_class, name)

    return Factory(encoder_class.__name__, (), {"__module__": encoder_class.__module__})


def _call_with_plain_floats(function: Function, /, *args: Any, **kwargs: Any) -> Any:
    """Call `msgspec.convert`, which has no hook for the types of its input."""
    if args:
        return function(_round_floats(args[0]), *args[1:], **kwargs)
    return function(**_round_floats(kwargs))


def _round_floats(value: Any) -> Any:
    """Return `value` itself unless it contains a `RoundedFloat`."""
    if isinstance(value, RoundedFloat):
        return float(value)
    if type(value) not in (dict, list):
        return value
    result = value
    for key, item in value.items() if isinstance(value, dict) else enumerate(value):
        if (rounded := _round_floats(item)) is not item:
            result = value.copy() if result is value else result
            result[key] = rounded
    return result


def _adapt_yaml() -> None:
    # A function's own module can have this name.
    if module := sys.modules.get("yaml.representer"):
        for representer in (module.SafeRepresenter, module.Representer):
            representer.add_representer(RoundedFloat, module.SafeRepresenter.represent_float)
