"""Leaves a connection to the SQL endpoint in each protocol state, and uses them in a worker."""

import socket
from typing import Any

import clonesafe

HEADER_BYTES = 5


def encode_message(tag: bytes, body: bytes = b"") -> bytes:
    return tag + (len(body) + 4).to_bytes(4, "big") + body


def encode_query(text: str) -> bytes:
    return encode_message(b"Q", text.encode() + b"\0")


def encode_parse(name: str, text: str) -> bytes:
    return encode_message(b"P", f"{name}\0{text}\0\0\0".encode())


def encode_execution(statement_name: str) -> bytes:
    bind = encode_message(b"B", f"\0{statement_name}\0".encode() + bytes(6))
    return bind + encode_message(b"E", bytes(5))


SYNC, FLUSH = encode_message(b"S"), encode_message(b"H")


def send_request(connection: socket.socket, request: bytes, last_tag: bytes = b"Z") -> list[str]:
    """Returns each row's value, command tag and SQLSTATE, up to the message with `last_tag`."""
    results, tag = [], b""
    try:
        connection.sendall(request)
        while tag != last_tag:
            header = connection.recv(HEADER_BYTES, socket.MSG_WAITALL)
            tag, length = header[:1], int.from_bytes(header[1:], "big") - 4
            body = connection.recv(length, socket.MSG_WAITALL)
            if tag == b"D":
                results.append(body[6:].decode())
            elif tag == b"C" and not body.startswith((b"SELECT", b"SHOW")):
                results.append(body[:-1].decode())
            elif tag == b"E":
                results.append(body.partition(b"\0C")[2][:5].decode())
    except ConnectionResetError:
        results.append("reset")
    return results


def open_connection() -> socket.socket:
    connection = socket.create_connection(("127.0.0.1", 5432))
    send_request(connection, encode_message(b"", b"\0\3\0\0options\0-c lock_timeout=41s\0\0"))
    return connection


idle = open_connection()
send_request(idle, encode_query("SET lock_timeout = '42s'"))
send_request(idle, encode_query("BEGIN; SET lock_timeout = '1s'; ROLLBACK"))
send_request(idle, encode_parse("show", "SHOW lock_timeout") + SYNC)

described = open_connection()
describe = encode_message(b"D", b"Sitems\0")
send_request(described, encode_parse("items", "TABLE items") + describe + SYNC)

unread_response = open_connection()
send_request(unread_response, encode_query("BEGIN"))
unread_response.sendall(encode_query("ROLLBACK"))

states = ["block", "failed_block", "message", "pipeline", "unread_row", "partly_read", "running"]
busy_connections = {state: open_connection() for state in states}
send_request(busy_connections["block"], encode_query("BEGIN"))
send_request(busy_connections["failed_block"], encode_query("BEGIN; SELECT 1 / 0"))
busy_connections["message"].sendall(encode_query("INSERT INTO items VALUES ('image')")[:-1])
pipeline = encode_parse("", "SELECT 1") + encode_execution("") + FLUSH
send_request(busy_connections["pipeline"], pipeline, last_tag=b"C")
busy_connections["unread_row"].sendall(encode_query("SELECT 'from the image'"))
busy_connections["partly_read"].sendall(SYNC)
busy_connections["partly_read"].recv(1)
busy_connections["running"].sendall(encode_query("SELECT 'from the image' FROM pg_sleep(0.3)"))
busy_connections["startup"] = socket.create_connection(("127.0.0.1", 5432))

hook_results: list[str] = []


@clonesafe.register_after_restore
def write_in_hook() -> None:
    hook_results.extend(send_request(idle, encode_query("INSERT INTO items VALUES ('hook')")))


def is_reset(connection: socket.socket) -> bool:
    try:
        connection.sendall(SYNC)
    except ConnectionResetError:
        return True
    return False


def handler(event: dict[str, Any], context: Any) -> Any:
    if event.get("selects_items"):
        return send_request(described, encode_execution("items") + SYNC)
    show = encode_execution("show") + SYNC
    results = {
        "hook": hook_results,
        "session_setting": send_request(idle, show),
        "insert": send_request(idle, encode_query(f"INSERT INTO items VALUES ('{event['name']}')")),
        # No other worker may see these changes.
        "startup_setting": send_request(
            idle, encode_query("RESET ALL; DEALLOCATE ALL; SHOW lock_timeout")
        ),
        "unread_response": send_request(unread_response, b"")
        + send_request(unread_response, encode_query("SELECT 1")),
        "not_reset": [state for state, busy in busy_connections.items() if not is_reset(busy)],
    }
    if event.get("raises"):
        raise ValueError(results)
    return results
