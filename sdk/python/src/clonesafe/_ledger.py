"""The ledger client."""

import os
from collections.abc import Iterable

from ._connection import acquire_connection, release_connection
from ._context import Context
from ._json import encode_json
from ._powertools import forbid_idempotency
from ._staging import stage_document

# These mark a mapping or data frame, a named tuple or row, and a Pydantic model.
_RECORD_ATTRIBUTES = ("keys", "_fields", "__pydantic_fields_set__", "__fields_set__")


class Ledger:
    """Stages ledger entries over a pool of connections to the host.

    It is safe to store in the image and to use from several threads. After a restore the pool
    discards the image's connections and starts with the one that the host supplies.
    """

    def __init__(self, connection_count: int = 1) -> None:
        """Open and check `connection_count` connections."""
        forbid_idempotency()
        # A unit test can import the function's module before it has a `testing.Worker`.
        if "AWS_LAMBDA_RUNTIME_API" not in os.environ:
            return
        for connection in [acquire_connection() for _ in range(connection_count)]:
            connection.send_request("/clonesafe/v1/ping").check_status()
            release_connection(connection)

    def stage_entries(self, context: Context, entries: Iterable[object]) -> None:
        """Append `entries` to those of the running invocation.

        They commit together with the handler's response, exactly once for each request ID, or not
        at all if the handler fails.
        """
        _check_entries(entries)
        stage_document(context, "entries", encode_json(list(entries)))


def _check_entries(entries: Iterable[object]) -> None:
    """Refuse text and a single record, whose iteration yields characters, keys or bare values."""
    entries_type = type(entries)
    if isinstance(entries, (str, bytes, bytearray, memoryview)) or any(
        hasattr(entries_type, name) for name in _RECORD_ATTRIBUTES
    ):
        raise TypeError(
            f"entries has type {entries_type.__name__}, expected a list of entries; "
            "pass [entry] to stage a single one"
        )
