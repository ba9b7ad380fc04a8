"""Calls and cancellations that take effect after the request's commit."""

from __future__ import annotations

from ._context import Context
from ._identifiers import generate_id
from ._json import encode_json
from ._powertools import forbid_idempotency
from ._staging import stage_document


class Outbox:
    """Stages messages to the functions that the manifest lists in `calls`.

    They exist only if the running invocation commits. It is safe to store in the image and to use
    from several threads.
    """

    def __init__(self) -> None:
        forbid_idempotency()

    def stage_call(
        self,
        context: Context,
        function_name: str,
        payload: object,
        *,
        request_id: str | None = None,
        delay_seconds: float = 0,
    ) -> str:
        """Invoke `function_name` at least `delay_seconds` after the commit.

        Return the call's request ID, which by default is the result of `generate_id()`.
        """
        if request_id is None:
            request_id = generate_id()
        message = {
            "type": "call",
            "function": function_name,
            "request_id": request_id,
            "payload": payload,
            "delay_seconds": delay_seconds,
        }
        stage_document(context, "messages", encode_json(message))
        return request_id

    def stage_cancellation(self, context: Context, function_name: str, request_id: str) -> None:
        """Cancel the message with `request_id` soon after the commit, unless it commits first."""
        message = {"type": "cancellation", "function": function_name, "request_id": request_id}
        stage_document(context, "messages", encode_json(message))
