"""The JSON encoding of responses and ledger entries."""

import json
import sys


def _convert_value(value: object) -> float:
    # AWS Lambda's runtime also encodes a Decimal as a number.
    decimal = sys.modules.get("decimal")
    if decimal and isinstance(value, decimal.Decimal):
        return float(value)
    raise TypeError(f"an object of type {type(value).__name__} cannot be encoded as JSON")


_ENCODER = json.JSONEncoder(separators=(",", ":"), allow_nan=False, default=_convert_value)


def encode_json(value: object) -> bytes:
    return _ENCODER.encode(value).encode("ascii")
