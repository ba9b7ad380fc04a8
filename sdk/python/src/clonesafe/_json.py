"""The JSON encoding of responses and ledger entries."""

import json
import sys


class _DecimalFoundError(Exception):
    """The standard encoder could write a `Decimal` only by rounding it to a float."""


def _refuse_value(value: object) -> object:
    decimal = sys.modules.get("decimal")
    if decimal and isinstance(value, decimal.Decimal):
        raise _DecimalFoundError
    raise TypeError(f"an object of type {type(value).__name__} cannot be encoded as JSON")


_ENCODER = json.JSONEncoder(separators=(",", ":"), allow_nan=False, default=_refuse_value)
_SCALAR_TYPES = (str, int, float, type(None))


def encode_response(result: object) -> bytes:
    """Encode a handler's `result` as `awslambdaric` does, but without spaces or `NaN`."""
    return result if isinstance(result, bytes) else encode_json(_convert_aws_types(result))


def _convert_aws_types(value: object) -> object:
    """Convert `bytes` to text, and named tuples and other types with `_asdict` to dictionaries.

    The encoder never passes a tuple or a key to `default`. Comprehensions would halve the depth
    that the recursion limit allows.
    """
    if isinstance(value, _SCALAR_TYPES):
        return value
    if isinstance(value, bytes):
        return value.decode()
    if convert_to_dict := getattr(type(value), "_asdict", None):
        value = convert_to_dict(value)
    if isinstance(value, dict):
        members = {}
        for key, item in value.items():
            members[key.decode() if isinstance(key, bytes) else key] = _convert_aws_types(item)
        return members
    if isinstance(value, (list, tuple)):
        items = []
        for item in value:
            items.append(_convert_aws_types(item))
        return items
    return value


def encode_json(value: object) -> bytes:
    """Encode `value`. A `Decimal` becomes a number with all of its digits."""
    try:
        text = _ENCODER.encode(value)
    except _DecimalFoundError:
        text = _encode_with_decimals(value)
    return text.encode("ascii")


def _encode_with_decimals(value: object) -> str:
    if isinstance(value, dict):
        # The encoder converts or refuses a key that is not a string.
        members = (
            _ENCODER.encode({key: 0})[1:-2] + _encode_with_decimals(item)
            for key, item in value.items()
        )
        return "{" + ",".join(members) + "}"
    if isinstance(value, (list, tuple)):
        return "[" + ",".join(map(_encode_with_decimals, value)) + "]"
    decimal_type = sys.modules["decimal"].Decimal
    if not isinstance(value, decimal_type):
        return _ENCODER.encode(value)
    # A subclass can format its value for display.
    number = decimal_type(value)
    if not number.is_finite():
        raise ValueError("a Decimal that is infinite or NaN cannot be encoded as JSON")
    return str(number)
