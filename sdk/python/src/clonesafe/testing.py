"""Test a function in the test's own process, without a cluster.

with clonesafe.testing.Worker("app.handler", secrets={"API_KEY": "test"}) as worker:
    result = worker.invoke_handler({"plan": "plus"}, request_id="order-17")
    assert result.is_committed and len(result.entries) == 2
"""

from __future__ import annotations

import contextlib
import copy
import dataclasses
import itertools
import os
import struct
import time
import uuid
from collections.abc import Collection, Mapping
from typing import Any
from unittest import mock

from . import _connection, _generation_page, _hooks, bootstrap
from ._context import Context
from ._json import encode_json, encode_response, parse_payload
from ._test_hooks import collect_after_restore_hooks
from ._test_host import (
    MAX_PAYLOAD_BYTES,
    Execution,
    TestHost,
    check_entry_text,
    is_valid_request_id,
)
from ._test_http import create_http_event, find_error_status, find_response_error

__all__ = ["ConflictError", "Result", "Worker"]

_HANDLER_TIMEOUT_MS = 5000
_READ_METHODS = ("GET", "HEAD", "OPTIONS")

_generations = itertools.count(time.time_ns() // 1000)


class ConflictError(Exception):
    """The request ID is committed with another payload, or by another caller."""


@dataclasses.dataclass(frozen=True)
class Result:
    """The outcome of one attempt."""

    response: Any = None
    """The handler's result, after its encoding as JSON."""
    error: BaseException | None = None
    is_committed: bool = False
    is_replayed: bool = False
    entries: list[Any] = dataclasses.field(default_factory=list)
    """Those that this attempt has committed, so a replay has none. Likewise `messages`."""
    messages: list[dict[str, Any]] = dataclasses.field(default_factory=list)


class Worker:
    """Imports `handler_name`, runs its hooks, and remembers the request IDs that it commits.

    `commit_statuses` is that of the manifest's `[http]`. One Worker can be open at a time.
    """

    def __init__(
        self,
        handler_name: str,
        *,
        secrets: Mapping[str, str] | None = None,
        function_name: str = "test",
        commit_statuses: Collection[int] = (402,),
    ) -> None:
        self._handler_name = handler_name
        self._function_name = function_name
        self._commit_statuses = commit_statuses
        self._host = TestHost(secrets or {})
        self._patches: contextlib.ExitStack | None = None
        self._commits: dict[str, tuple[str | None, bytes, Any]] = {}

    def __enter__(self) -> Worker:
        if _generation_page.read_generation() != 0:
            raise RuntimeError("this process is a real worker, or has another open Worker")
        page = bytearray(4096)
        with contextlib.ExitStack() as patches:
            for target, name, value in [
                (_generation_page, "_page", page),
                (_connection, "Connection", lambda: self._host),
                (_connection, "_idle_connections", []),
                (_hooks, "_phase", _hooks._Phase.INITIALIZING),
                (Context, "function_name", self._function_name),
            ]:
                patches.enter_context(mock.patch.object(target, name, value))
            _write_generation(page)
            self._handler = bootstrap._import_handler(self._handler_name)
            _hooks.run_before_checkpoint_hooks()
            _write_generation(page)
            for hook in collect_after_restore_hooks(self._handler_name.rpartition(".")[0]):
                _hooks.call_hook(hook)
            _hooks.run_after_restore_hooks(reports_hooks=False)
            self._patches = patches.pop_all()
        return self

    def __exit__(self, *exception: object) -> None:
        if self._patches:
            self._patches.close()
        self._patches = None

    def invoke_handler(self, event: object, **options: Any) -> Result:
        """Make one attempt with `event` as its payload.

        The options are `request_id`, `caller`, `is_probe`, `traceparent` and `execution_count`.
        All executions but the last are discarded, as after a crash or a hedge.
        """
        return self._run_attempt(event, event, None, **options)

    def invoke_route(
        self,
        route: str,
        body: object = None,
        *,
        headers: Mapping[str, str] | None = None,
        **options: Any,
    ) -> Result:
        """Like `invoke_handler`, for an HTTP `route` such as "POST /payments" and a JSON `body`."""
        method, _, target = route.partition(" ")
        if not (method.isupper() and target.startswith("/")):
            raise ValueError(f'route is {route!r}, expected a form such as "POST /payments"')
        event = create_http_event(method, target, headers or {}, options.get("caller"))
        if body is not None:
            event["body"] = encode_json(body).decode()
            event["headers"].setdefault("content-type", "application/json")
        return self._run_attempt(event, [route, body], method, **options)

    def _run_attempt(
        self,
        event: object,
        identifying_value: object,
        route_method: str | None,
        *,
        request_id: str | None = None,
        caller: str | None = None,
        is_probe: bool = False,
        traceparent: str | None = None,
        execution_count: int = 1,
    ) -> Result:
        if self._patches is None:
            raise RuntimeError("the Worker is not open; use it in a `with` statement")
        is_read_only = route_method in _READ_METHODS
        if request_id is None or is_read_only or is_probe:
            request_id = str(uuid.uuid4())
        if not is_valid_request_id(request_id):
            raise ValueError("request_id must have 1 to 255 visible ASCII characters")
        if execution_count < 1:
            raise ValueError(f"execution_count is {execution_count}, expected at least 1")
        payload = _check_size("event", encode_json(event))
        fingerprint = _compute_fingerprint(parse_payload(encode_json(identifying_value)))
        if request_id in self._commits:
            return self._replay_commit(request_id, caller, fingerprint)

        headers = {
            "clonesafe-request-id": request_id,
            "clonesafe-caller": caller or "",
            "clonesafe-probe": "true" if is_probe else "",
            "traceparent": traceparent or "",
        }
        for _ in range(execution_count):
            result = self._run_execution(
                payload, {name: text for name, text in headers.items() if text}
            )
        if result.error is not None:
            return result
        if is_read_only and (result.entries or result.messages):
            return Result(error=RuntimeError("a GET, HEAD or OPTIONS request cannot stage writes"))
        if route_method and (message := find_response_error(result.response)):
            return Result(error=ValueError(message))
        event = parse_payload(payload)
        if status := find_error_status(event, result.response, self._commit_statuses, is_read_only):
            return Result(result.response, RuntimeError(f"HTTP status {status} does not commit"))
        if is_read_only or is_probe:
            return Result(result.response)
        self._commits[request_id] = (caller, fingerprint, copy.deepcopy(result.response))
        return dataclasses.replace(result, is_committed=True)

    def _replay_commit(self, request_id: str, caller: str | None, fingerprint: bytes) -> Result:
        stored_caller, stored_fingerprint, response = self._commits[request_id]
        if caller and stored_caller and caller != stored_caller:
            return Result(error=ConflictError("the request ID is committed by another caller"))
        if fingerprint != stored_fingerprint:
            return Result(error=ConflictError("the request ID is committed with another payload"))
        return Result(copy.deepcopy(response), is_committed=True, is_replayed=True)

    def _run_execution(self, payload: bytes, headers: dict[str, str]) -> Result:
        self._host.execution = execution = Execution(str(uuid.uuid4()))
        headers["lambda-runtime-aws-request-id"] = execution.id
        headers["lambda-runtime-deadline-ms"] = str(time.time_ns() // 10**6 + _HANDLER_TIMEOUT_MS)
        try:
            output = self._handler(parse_payload(payload), Context(headers))
            body = _check_size("response", encode_response(output))
            check_entry_text(execution.entries)
        except (Exception, SystemExit) as error:
            return Result(error=error)
        finally:
            self._host.execution = None
        response = output if isinstance(output, bytes) else parse_payload(body)
        return Result(response, entries=execution.entries, messages=execution.messages)


def _write_generation(page: bytearray) -> None:
    generation = next(_generations)
    worker_id = f"w-{generation:016x}".encode()
    fields = (generation, os.urandom(32), len(worker_id), worker_id)
    struct.pack_into("<8xQ32sI12x64s", page, 0, *fields)


def _compute_fingerprint(value: object) -> bytes:
    """The order of an object's members does not count."""
    if isinstance(value, dict):
        members = [_compute_fingerprint([*member]) for member in value.items()]
        return b"{%b}" % b",".join(sorted(members))
    if isinstance(value, list):
        return b"[%b]" % b",".join(map(_compute_fingerprint, value))
    return encode_json(value)


def _check_size(name: str, content: bytes) -> bytes:
    if len(content) > MAX_PAYLOAD_BYTES:
        raise ValueError(
            f"the {name} has {len(content)} bytes, expected at most {MAX_PAYLOAD_BYTES}"
        )
    return content
