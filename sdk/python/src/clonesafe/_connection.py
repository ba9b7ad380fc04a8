"""A pool of HTTP/1.1 connections to the host.

`http.client` parses headers with the `email` package, which costs every worker page faults.
"""

from __future__ import annotations

import _socket
import json
import os
import socket
from typing import NamedTuple

from ._errors import HostRefusedError
from ._generation_page import read_epoch

_RECEIVE_SIZE = 16384
_MAX_IDLE_CONNECTIONS = 64
_STANDARD_SOCKET_TYPE = socket.socket


class Response(NamedTuple):
    status: int
    headers: dict[str, str]
    """Header names are in lowercase."""
    body: bytes

    def check_status(self) -> Response:
        """Return this response, or raise `HostRefusedError` if it is an error."""
        if self.status < 300:
            return self
        try:
            message = json.loads(self.body)["errorMessage"]
        except (ValueError, KeyError):
            message = "no message"
        raise HostRefusedError(self.status, message)


def encode_request(path: str, body: bytes | None, headers: str = "") -> bytes:
    """Each line of `headers` ends with CRLF."""
    if body is None:
        return f"GET {path} HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n".encode("ascii")
    head = (
        f"POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n{headers}\r\n"
    )
    return head.encode("ascii") + body


class Connection:
    """One connection. It belongs to the process and generation that opened it."""

    def __init__(self, is_blocking: bool = False) -> None:
        """If `is_blocking` is set, no greenlet of gevent or eventlet runs during a call."""
        self.epoch = read_epoch()
        host, _, port = os.environ["AWS_LAMBDA_RUNTIME_API"].rpartition(":")
        socket_type = _socket.socket if is_blocking else socket.socket
        self._socket = socket_type(socket.AF_INET, socket.SOCK_STREAM)
        # Overrides `socket.setdefaulttimeout`: the host answers some calls after days.
        self._socket.settimeout(None)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket.connect((host, int(port)))

    def close(self) -> None:
        self._socket.close()

    def send_request(self, path: str, body: bytes | None = None, headers: str = "") -> Response:
        """Send a GET request, or a POST request if there is a `body`, and read the response."""
        try:
            self.send_message(encode_request(path, body, headers))
            return self.read_response()
        except BaseException:
            self.close()
            raise

    def send_message(self, message: bytes) -> None:
        self._socket.sendall(message, socket.MSG_NOSIGNAL)

    def read_response(self) -> Response:
        received = self._receive_bytes(_RECEIVE_SIZE)
        while b"\r\n\r\n" not in received:
            received += self._receive_bytes(_RECEIVE_SIZE)
        head, _, body = received.partition(b"\r\n\r\n")
        status_line, *header_lines = head.decode("latin-1").split("\r\n")
        headers = {}
        for line in header_lines:
            name, _, value = line.partition(":")
            headers[name.lower()] = value.strip()
        chunks = [body]
        missing_size = int(headers.get("content-length", 0)) - len(body)
        while missing_size > 0:
            chunks.append(self._receive_bytes(missing_size, socket.MSG_WAITALL))
            missing_size -= len(chunks[-1])
        return Response(int(status_line.split(" ")[1]), headers, b"".join(chunks))

    def _receive_bytes(self, max_size: int, flags: int = 0) -> bytes:
        received = self._socket.recv(max_size, flags)
        if not received:
            raise ConnectionResetError("the host closed the connection")
        return received


_idle_connections: list[Connection] = []


def acquire_connection() -> Connection:
    """Return an idle connection of this epoch, or a new one."""
    while True:
        try:
            connection = _idle_connections.pop()
        except IndexError:
            return Connection()
        if connection.epoch == read_epoch():
            return connection
        connection.close()


def release_connection(connection: Connection) -> None:
    if len(_idle_connections) < _MAX_IDLE_CONNECTIONS:
        _idle_connections.append(connection)
    else:
        connection.close()


def release_blocking_connection(connection: Connection) -> None:
    """Close it if `socket` is patched, so that greenlets run while later calls wait."""
    if socket.socket is _STANDARD_SOCKET_TYPE:
        release_connection(connection)
    else:
        connection.close()


def call_host(path: str, body: bytes | None = None, headers: str = "") -> Response:
    """Make one call on a pooled connection. Raise `HostRefusedError` for an error status."""
    epoch = read_epoch()
    try:
        connection = acquire_connection()
        response = connection.send_request(path, body, headers)
    except OSError:
        if epoch == read_epoch():
            raise
        # The checkpoint interrupted the call, and the restore reset its connection.
        return call_host(path, body, headers)
    if response.status < 300:
        release_connection(connection)
    else:
        # The host may close a connection whose request body it did not read.
        connection.close()
    return response.check_status()
