"""The events of HTTP routes in a unit test, and a real host's rule for their statuses."""

from __future__ import annotations

import re
from collections.abc import Collection, Mapping
from typing import Any
from urllib.parse import parse_qs

# An event is an HTTP request if it has all members of one element.
_HTTP_EVENT_MEMBERS = (
    "httpMethod",
    "requestContext/httpMethod",
    "requestContext/elb",
    "requestContext/http",
    "rawPath",
    "requestContext/connectionId",
    "method raw_path",
    "method path",
    "method requestPath",
    "Records/0/cf",
)
_STATUS_MEMBERS = ("statusCode", "response/httpStatusCode", "status")
_MISSING = object()


def find_error_status(
    event: object, response: object, commit_statuses: Collection[int] | None
) -> int | None:
    """Return the status of `response` if it must not commit."""
    is_http = any(
        all(_find_member(event, path) is not _MISSING for path in paths.split())
        for paths in _HTTP_EVENT_MEMBERS
    )
    texts = (str(_find_member(response, path)) for path in _STATUS_MEMBERS)
    matches = (re.match(r"(\d+)([ .]|$)", text) for text in texts)
    status = next((int(match[1]) for match in matches if match), 200)
    error_statuses = range(500 if commit_statuses is None else 400, 600)
    is_error = status in error_statuses and status not in (commit_statuses or ())
    return status if is_http and is_error else None


def _find_member(value: object, path: str) -> object:
    for name in path.split("/"):
        if isinstance(value, list) and value and name == "0":
            value = value[0]
        else:
            value = value.get(name, _MISSING) if isinstance(value, dict) else _MISSING
    return value


def create_http_event(
    method: str, target: str, headers: Mapping[str, str], caller: str | None
) -> dict[str, Any]:
    path, _, query = target.partition("?")
    parameters = parse_qs(query, keep_blank_values=True)
    joined_parameters = {name: ",".join(values) for name, values in parameters.items()}
    return {
        "version": "2.0",
        "routeKey": "$default",
        "rawPath": path,
        "rawQueryString": query,
        **({"queryStringParameters": joined_parameters} if query else {}),
        "headers": {"host": "localhost"} | {name.lower(): text for name, text in headers.items()},
        "isBase64Encoded": False,
        "requestContext": {
            "http": {
                "method": method,
                "path": path,
                "protocol": "HTTP/1.1",
                "sourceIp": "127.0.0.1",
            },
            "stage": "$default",
            **({"authorizer": {"iam": {"userId": caller}}} if caller else {}),
        },
    }
