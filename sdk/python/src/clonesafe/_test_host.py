"""Answers the SDK's calls in a unit test, with the limits of a real host."""

from __future__ import annotations

import re
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

from ._connection import Response
from ._errors import HostRefusedError
from ._json import encode_json, parse_payload

MAX_PAYLOAD_BYTES = 6 * 1024 * 1024
_MAX_STAGED_COUNTS = {"entries": 1000, "messages": 100}
_MAX_STAGED_BYTES = 1024 * 1024
_MAX_DELAY_SECONDS = 90 * 86400


def is_valid_request_id(request_id: object) -> bool:
    return isinstance(request_id, str) and bool(re.fullmatch("[!-~]{1,255}", request_id))


def check_entry_text(value: object) -> None:
    """Refuse text that PostgreSQL's `jsonb` cannot store."""
    if isinstance(value, str) and re.search("[\0\ud800-\udfff]", value):
        raise ValueError("an entry cannot have U+0000 or an unpaired surrogate")
    if isinstance(value, (dict, list, tuple)):
        for item in value.items() if isinstance(value, dict) else value:
            check_entry_text(item)


@dataclass
class Execution:
    id: str
    entries: list[Any] = field(default_factory=list)
    messages: list[dict[str, Any]] = field(default_factory=list)


class TestHost:
    """Has the methods of `Connection`, and replaces every connection."""

    epoch = None

    def __init__(self, secrets: Mapping[str, str]) -> None:
        self.secrets = secrets
        self.execution: Execution | None = None

    def close(self) -> None:
        """It has no socket."""

    def send_request(self, path: str, body: bytes | None = None, headers: str = "") -> Response:
        resource, *arguments = path.removeprefix("/clonesafe/v1/").split("/")
        document: dict[str, object] = {}
        if resource == "credential":
            document = {"credential": "test"}
        elif resource == "secrets":
            if arguments[0] not in self.secrets:
                raise HostRefusedError(404, f"the Worker's secrets lack {arguments[0]}")
            document = {"value": self.secrets[arguments[0]], "version": 1}
        elif resource == "invocation":
            self._stage_document(arguments[0], arguments[1], parse_payload(body or b""))
        return Response(200, {}, encode_json(document))

    def _stage_document(self, execution_id: str, resource: str, document: Any) -> None:
        if self.execution is None or self.execution.id != execution_id:
            raise HostRefusedError(409, "the context's invocation is not running")
        staged = getattr(self.execution, resource)
        if resource == "entries":
            values = payloads = staged + document
        else:
            if not is_valid_request_id(document["request_id"]):
                raise HostRefusedError(
                    400, "request_id must have 1 to 255 visible ASCII characters"
                )
            if not 0 <= document.get("delay_seconds", 0) <= _MAX_DELAY_SECONDS:
                raise HostRefusedError(400, "delay_seconds must be from 0 to 90 days")
            values = [*staged, document]
            payloads = [message["payload"] for message in values if "payload" in message]
        max_count = _MAX_STAGED_COUNTS[resource]
        if len(values) > max_count or sum(map(len, map(encode_json, payloads))) > _MAX_STAGED_BYTES:
            raise HostRefusedError(
                413,
                f"one invocation can stage {max_count} {resource} and {_MAX_STAGED_BYTES} bytes",
            )
        staged.extend(document if resource == "entries" else [document])
