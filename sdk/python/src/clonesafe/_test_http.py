"""The events of HTTP routes in a unit test, and a real host's rules for their responses."""

from __future__ import annotations

import base64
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
_RESERVED_HEADER = re.compile(
    "clonesafe.*|(proxy-)?(authorization|connection)|x-amz-security-token"
    "|expect|keep-alive|te|trailer|transfer-encoding|upgrade",
    re.IGNORECASE,
)
_MISSING = object()


def find_error_status(
    event: object, response: object, commit_statuses: Collection[int], is_read_only: bool
) -> int | None:
    """Return the status of `response` if it must not commit."""
    is_http = any(
        all(_find_member(event, path) is not _MISSING for path in paths.split())
        for paths in _HTTP_EVENT_MEMBERS
    )
    paths = _STATUS_MEMBERS if _find_member(event, "rawPath") is _MISSING else _STATUS_MEMBERS[:1]
    statuses = (_parse_status(_find_member(response, path)) for path in paths)
    status = next(filter(None, statuses), 200)
    if is_read_only:
        is_error = 500 <= status < 600
    else:
        is_error = (status in (307, 308) or 400 <= status < 600) and status not in commit_statuses
    return status if is_http and is_error else None


def find_response_error(response: Any) -> str | None:
    """Return why HTTP cannot carry the response of a route."""
    if not isinstance(response, dict) or response.get("statusCode") is None:
        return None
    if not 200 <= (_parse_status(response["statusCode"]) or 0) < 600:
        return "the response's `statusCode` must be from 200 to 599"
    body = response.get("body")
    if not isinstance(body, (str, type(None))):
        return "the response's `body` must be a string"
    try:
        if response.get("isBase64Encoded"):
            base64.b64decode(body or "", validate=True)
    except ValueError:
        return "the response's `body` must be Base64"
    lists = {"set-cookie": response.get("cookies") or []}
    headers = [item for item in (response.get("headers") or {}).items() if item[1] is not None]
    for name, values in [*lists.items(), *(response.get("multiValueHeaders") or {}).items()]:
        headers += [(name, value) for value in values]
    if not all(_is_valid_header(name, value) for name, value in headers):
        return "a header or cookie of the response has an invalid name or value"
    return None


def _is_valid_header(name: str, value: object) -> bool:
    return bool(
        re.fullmatch(r"[\w!#$%&'*+.^`|~-]+", name, re.ASCII)
        and isinstance(value, (str, int, float))
        and not re.search("[\0-\x08\n-\x1f\x7f\ud800-\udfff]", str(value))
    )


def _parse_status(value: object) -> int | None:
    match = re.match(r"(\d+)([ .]|$)", str(value))
    return int(match[1]) if match else None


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
    visible_headers = {
        name.lower(): text for name, text in headers.items() if not _RESERVED_HEADER.fullmatch(name)
    }
    return {
        "version": "2.0",
        "routeKey": "$default",
        "rawPath": path,
        "rawQueryString": query,
        "queryStringParameters": {name: ",".join(values) for name, values in parameters.items()},
        "headers": {"host": "localhost"} | visible_headers,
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
