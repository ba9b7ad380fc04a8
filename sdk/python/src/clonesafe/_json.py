"""The JSON decoding of payloads, and the encoding of responses and ledger entries."""

import json
import math
import re
import sys
from typing import Any


class _DecimalFoundError(Exception):
    """The standard encoder could write a `Decimal` only by rounding it to a float."""


class RoundedFloat(float):
    """A number of the payload with more digits than a float has. Its text keeps all of them."""

    # A library can construct another instance from a plain float.
    text = ""

    def __repr__(self) -> str:
        return self.text or float.__repr__(self)


# A number with 15 digits or fewer survives as a float.
_LONG_NUMBER = re.compile(rb"[0-9][0-9.]{16}")
_MAX_CURRENCY_SCALE = 4
# With a higher limit, many long amounts would equal a padded float by chance.
_MAX_UNPADDED_DIGIT_COUNT = 12
has_rounded_floats = False


def parse_payload(payload: bytes) -> Any:
    return json.loads(payload, parse_float=_parse_float if _LONG_NUMBER.search(payload) else None)


def _parse_float(text: str) -> float:
    global has_rounded_floats
    value = float(text)
    digits, shortest_digits = _get_digits(text), _get_digits(repr(value))
    if not math.isfinite(value) or digits == shortest_digits:
        return value
    # Some encoders write every float with more digits, as in 19.989999999999998.
    has_long_fraction = len(text.partition(".")[2]) > _MAX_CURRENCY_SCALE
    can_be_padded = has_long_fraction and len(shortest_digits) <= _MAX_UNPADDED_DIGIT_COUNT
    if can_be_padded and digits == _get_digits(f"{value:.{len(digits) - 1}e}"):
        return value
    has_rounded_floats = True
    rounded = RoundedFloat(value)
    rounded.text = text
    return rounded


def _get_digits(text: str) -> str:
    return text.lower().partition("e")[0].replace(".", "").strip("-0")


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
        # The standard encoder takes a subclass of `float` for a float.
        if has_rounded_floats:
            text = _encode_with_decimals(value)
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
    if isinstance(value, RoundedFloat) and value.text:
        return value.text
    decimal_type: Any = getattr(sys.modules.get("decimal"), "Decimal", ())
    if not isinstance(value, decimal_type):
        return _ENCODER.encode(value)
    # A subclass can format its value for display.
    number = decimal_type(value)
    if not number.is_finite():
        raise ValueError("a Decimal that is infinite or NaN cannot be encoded as JSON")
    return str(number)
