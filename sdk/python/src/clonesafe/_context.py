"""The handler's second argument."""

from __future__ import annotations

import os
import time


class Context:
    """Describes one execution of a request, with the attribute names of AWS Lambda's context."""

    function_name = os.environ.get("AWS_LAMBDA_FUNCTION_NAME", "")
    function_version = os.environ.get("AWS_LAMBDA_FUNCTION_VERSION", "")
    memory_limit_in_mb = os.environ.get("AWS_LAMBDA_FUNCTION_MEMORY_SIZE", "")
    log_group_name = None
    log_stream_name = None
    client_context = None
    identity = None

    request_id: str
    """The client's idempotency key. It is the same in every attempt."""
    caller: str | None
    """The caller of the client's credential. None for the API token and for a probe."""
    is_probe: bool
    """Whether `deploy` has sent the request. A probe commits nothing."""
    traceparent: str | None
    """The W3C trace context for the handler's spans, if the request has a trace."""
    aws_request_id: str
    """The ID of this one execution."""

    def __init__(self, headers: dict[str, str]) -> None:
        self.aws_request_id = headers["lambda-runtime-aws-request-id"]
        self.request_id = headers.get("clonesafe-request-id", self.aws_request_id)
        self.caller = headers.get("clonesafe-caller")
        self.is_probe = "clonesafe-probe" in headers
        self.traceparent = headers.get("traceparent")
        self.invoked_function_arn = headers.get("lambda-runtime-invoked-function-arn", "")
        self._deadline_unix_ms = int(headers["lambda-runtime-deadline-ms"])

    def get_remaining_time_in_millis(self) -> int:
        """Return the time until the host terminates the handler."""
        return max(0, self._deadline_unix_ms - time.time_ns() // 1_000_000)
