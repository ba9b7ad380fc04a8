"""Calls, webhooks and cancellations that take effect after the request's commit."""

from ._context import Context
from ._identifiers import generate_id
from ._json import encode_json
from ._powertools import forbid_idempotency
from ._staging import stage_document


class Outbox:
    """Stages webhooks, and calls to the functions that the manifest lists in `calls`.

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
        target = {"type": "call", "function": function_name}
        return _stage_message(context, target, payload, request_id, delay_seconds)

    def stage_webhook(
        self,
        context: Context,
        endpoint_name: str,
        payload: object,
        *,
        request_id: str | None = None,
        delay_seconds: float = 0,
    ) -> str:
        """Send `payload` to `endpoint_name` at least once, `delay_seconds` after the commit.

        Return its `webhook-id`, which by default is the result of `generate_id()`.
        """
        target = {"type": "webhook", "endpoint": endpoint_name}
        return _stage_message(context, target, payload, request_id, delay_seconds)

    def stage_cancellation(self, context: Context, function_name: str, request_id: str) -> None:
        """Cancel the message with `request_id` soon after the commit, unless it commits first."""
        message = {"type": "cancellation", "function": function_name, "request_id": request_id}
        stage_document(context, "messages", encode_json(message))

    def stage_webhook_cancellation(
        self, context: Context, endpoint_name: str, request_id: str
    ) -> None:
        """Cancel the webhook with `request_id` soon after the commit, unless it is sent first."""
        message = {"type": "cancellation", "endpoint": endpoint_name, "request_id": request_id}
        stage_document(context, "messages", encode_json(message))


def _stage_message(
    context: Context,
    target: dict[str, str],
    payload: object,
    request_id: str | None,
    delay_seconds: float,
) -> str:
    if request_id is None:
        request_id = generate_id()
    fields = {"request_id": request_id, "payload": payload, "delay_seconds": delay_seconds}
    stage_document(context, "messages", encode_json({**target, **fields}))
    return request_id
