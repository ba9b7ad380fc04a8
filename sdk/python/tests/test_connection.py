import os
import random
import socket

import pytest

from clonesafe import _connection


@pytest.fixture
def listener(monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        monkeypatch.setenv("AWS_LAMBDA_RUNTIME_API", f"127.0.0.1:{listener.getsockname()[1]}")
        monkeypatch.setattr(_connection, "_idle_connections", [])
        yield listener


def test_response_is_parsed_however_it_is_segmented(listener, monkeypatch):
    generator = random.Random(1)
    connection = _connection.Connection()
    server, _ = listener.accept()
    for _ in range(200):
        monkeypatch.setattr(_connection, "_RECEIVE_SIZE", generator.randrange(1, 200))
        body = generator.randbytes(generator.randrange(300)) + b"\r\n\r\n"
        head = f"HTTP/1.1 202 Accepted\r\nX-Key: a:b\r\nContent-Length: {len(body)}\r\n\r\n"
        server.sendall(head.encode() + body)
        response = connection.send_request("/")
        assert (response.status, response.headers["x-key"], response.body) == (202, "a:b", body)
        assert server.recv(1000).startswith(b"GET / HTTP/1.1\r\n")


def test_truncated_response_is_an_error(listener):
    connection = _connection.Connection()
    server, _ = listener.accept()
    server.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\n12345")
    server.shutdown(socket.SHUT_WR)
    with pytest.raises(ConnectionResetError):
        connection.send_request("/")


def test_pool_discards_the_connections_of_another_generation(listener, write_page):
    connection = _connection.acquire_connection()
    _connection.release_connection(connection)
    assert _connection.acquire_connection() is connection
    _connection.release_connection(connection)
    write_page(2)
    assert _connection.acquire_connection().epoch == (2, os.getpid())
