"""Runs a program of protocol messages on named connections, which last as long as the worker.

A step is [connection, method, arguments...].
"""

import json
import os
import socket
import time
from collections.abc import Callable, Iterator
from typing import Any

from clonesafe import register_after_restore


def encode_message(tag: bytes, body: bytes = b"") -> bytes:
    return tag + (len(body) + 4).to_bytes(4, "big") + body


def encode_string(text: str) -> bytes:
    return text.encode() + b"\0"


def encode_bind(portal: str, statement: str, values: list[str], formats: list[int]) -> bytes:
    body = encode_string(portal) + encode_string(statement) + bytes(2)
    body += len(values).to_bytes(2, "big")
    body += b"".join(len(value).to_bytes(4, "big") + value.encode() for value in values)
    body += b"".join(code.to_bytes(2, "big") for code in [len(formats), *formats])
    return encode_message(b"B", body)


ENCODERS: dict[str, Callable[..., bytes]] = {
    "query": lambda text: encode_message(b"Q", encode_string(text)),
    "parse": lambda name, text: encode_message(b"P", encode_string(f"{name}\0{text}") + bytes(2)),
    "bind": encode_bind,
    "describe": lambda portal: encode_message(b"D", b"P" + encode_string(portal)),
    "execute": lambda portal, max_row_count: encode_message(
        b"E", encode_string(portal) + max_row_count.to_bytes(4, "big")
    ),
    "sync": lambda: encode_message(b"S"),
    "flush": lambda: encode_message(b"H"),
    "bytes": bytes.fromhex,
    "truncate": lambda step: encode_step(step)[:-1],
}


def encode_step(step: list[Any]) -> bytes:
    return ENCODERS[step[0]](*step[1:])


class Connection:
    def __init__(self, *parameters: str) -> None:
        self.socket = socket.create_connection(("127.0.0.1", 5432))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")
        self.parameters: dict[str, str] = {}
        self.cancel_key = b""
        fields = b"".join(map(encode_string, parameters))
        self.socket.sendall(encode_message(b"", b"\0\3\0\0" + fields + b"\0"))
        self.startup_result = self.read()

    def send(self, *messages: list[Any]) -> None:
        self.socket.sendall(b"".join(map(encode_step, messages)))

    def read_messages(self, last_tag: str) -> Iterator[tuple[bytes, bytes]]:
        while header := self.reader.read(5):
            yield header[:1], self.reader.read(int.from_bytes(header[1:], "big") - 4)
            if header[:1].decode() == last_tag:
                break

    def read_bytes(self) -> dict[str, str]:
        messages = [encode_message(tag, body) for tag, body in self.read_messages("Z")]
        return {"bytes": b"".join(messages).hex()}

    def read(self, last_tag: str = "Z") -> str:
        """Returns the first column's values up to a message with `last_tag`, or the SQLSTATE."""
        values = []
        for tag, body in self.read_messages(last_tag):
            if tag == b"D":
                length = int.from_bytes(body[2:6], "big", signed=True)
                values.append(body[6 : 6 + length].decode()[:100] if length >= 0 else "NULL")
            elif tag == b"E":
                values = ["error " + body.split(b"\0C")[1][:5].decode()]
            elif tag == b"S":
                name, value, _ = body.decode().split("\0")
                self.parameters[name] = value
            elif tag == b"K":
                self.cancel_key = body
        return " ".join(values)

    def exchange(self, *messages: list[Any]) -> str:
        self.send(*messages, ["sync"])
        return self.read()

    def query(self, text: str) -> str:
        self.send(["query", text])
        return self.read()

    def cancel(self) -> None:
        with socket.create_connection(("127.0.0.1", 5432)) as connection:
            connection.sendall(encode_message(b"", b"\x04\xd2\x16\x2e" + self.cancel_key))
            connection.recv(1)

    def cancel_with_query(self, name: str, is_parameter: bool) -> str:
        """Cancels the statement of the connection `name` as Knex does."""
        pid = str(int.from_bytes(connections[name].cancel_key[:4], "big"))
        if not is_parameter:
            return self.query(f"SELECT pg_catalog.pg_cancel_backend({pid})")
        parse = ["parse", "", "SELECT pg_cancel_backend($1);"]
        return self.exchange(
            parse, ["bind", "", "", [pid], []], ["describe", ""], ["execute", "", 0]
        )

    def log(self, text: str) -> None:
        print(text, flush=True)

    def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    def get_parameter(self, name: str) -> str:
        return self.parameters[name]


connections: dict[str, Connection] = {}


def run_step(step: list[Any]) -> Any:
    name, method, *arguments = step
    if method == "connect":
        if name in connections:
            run_step([name, "close"])
        connections[name] = Connection(*arguments)
        return connections[name].startup_result
    if method == "close":
        connections[name].reader.close()
        return connections.pop(name).socket.close()
    if name not in connections:
        connections[name] = Connection()
    return getattr(connections[name], method)(*arguments)


# Each variable has a JSON array of steps, which run during initialization or in a restore hook.
setup_results = [run_step(step) for step in json.loads(os.environ.get("INITIAL_STEPS", "[]"))]


@register_after_restore
def run_hook_steps() -> None:
    if steps := os.environ.get("HOOK_STEPS"):
        setup_results.extend(map(run_step, json.loads(steps)))
        print("hook results:", setup_results, flush=True)


def handler(event: dict[str, Any], context: Any) -> list[Any]:
    results = setup_results + [run_step(step) for step in event["steps"]]
    if event.get("raises"):
        raise ValueError(results)
    return results
