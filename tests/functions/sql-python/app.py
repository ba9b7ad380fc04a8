"""Runs SQL through psycopg 3 and reports each statement's rows, tag or SQLSTATE."""

import os
import random
import socket
import time
from typing import Any

import psycopg
from psycopg_pool import ConnectionPool

import clonesafe

INSERT_SQL = "INSERT INTO items VALUES (%s)"

pool = ConnectionPool(min_size=2, open=True, kwargs={"prepare_threshold": 0})
connections: dict[str, psycopg.Connection] = {}
aborted_connections: set[psycopg.Connection] = set()
ledger = clonesafe.Ledger()
frozen_value = os.urandom(16).hex() if os.environ.get("SENDS_FROZEN_VALUE") else ""


def run_statement(connection: psycopg.Connection, text: str, is_prepared: bool = False) -> Any:
    try:
        cursor = connection.execute(text, prepare=is_prepared)
        while cursor.nextset():
            pass
        return cursor.fetchone()[0] if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        if error.sqlstate == "57014" and "nothing of this invocation commits" in str(error):
            aborted_connections.add(connection)
        return f"error {error.sqlstate}"


def write_outside_invocation() -> Any:
    with psycopg.connect(autocommit=True) as connection:
        return [
            run_statement(connection, text)
            for text in ["SELECT 1", "INSERT INTO items VALUES ('outside')"]
        ]


pool.wait()
with pool.connection() as pooled:
    pooled.execute("SELECT count(*) FROM items")
image_connection = psycopg.connect(autocommit=True)
outside_results = write_outside_invocation()


@clonesafe.register_after_restore
def replace_connections() -> None:
    pool.drain()
    outside_results.extend(write_outside_invocation())


def run_step(step: Any) -> Any:
    """A number sleeps. A text runs on the connection `a`, and [name, text] on the named one."""
    if not isinstance(step, (str, list)):
        return time.sleep(step)
    name, text = ("a", step) if isinstance(step, str) else step
    if name not in connections or connections[name].closed:
        connections[name] = psycopg.connect(autocommit=True)
    return run_statement(connections[name], text, is_prepared=name == "prepared")


def use_pool(name: str) -> list[Any]:
    with pool.connection() as connection:
        connection.execute(INSERT_SQL, [name])
        connection.execute("SELECT %s::text", [frozen_value])
        with connection.transaction(force_rollback=True):
            connection.execute(INSERT_SQL, [f"{name}-rolled-back"])
        connection.cursor().executemany(INSERT_SQL, [[f"{name}-{index}"] for index in range(3)])
    with pool.connection() as connection, connection.cursor("names", binary=True) as cursor:
        cursor.execute("SELECT name FROM items WHERE name LIKE %s ORDER BY 1", [f"{name}%"])
        names = [row[0] for row in cursor]
        with connection.cursor().copy("COPY (SELECT 7) TO STDOUT") as copy:
            return [names, b"".join(copy).decode()]


def send_random_messages(seed: int) -> list[int]:
    """Follows each batch of malformed messages with a valid query, and counts its answers."""

    def encode_message(tag: bytes, body: bytes) -> bytes:
        return tag + (len(body) + 4).to_bytes(4, "big") + body

    generator = random.Random(seed)
    fields = [b"\0", b"\0\0", b"a\0", b"S", b"P", b"SELECT $1\0", b"\xff", b"\0\1", b"\0" * 6]
    request = encode_message(b"", b"\0\3\0\0\0")
    batch_count = 200
    for _ in range(batch_count):
        for tag in generator.choices([bytes([tag]) for tag in b"PPBBDECHQFd?"], k=4):
            body = b"".join(generator.choices(fields, k=generator.randrange(6)))
            request += encode_message(tag, body)
        request += encode_message(b"S", b"") + encode_message(b"Q", b"SELECT 'ans' || 'wer'\0")
    with socket.create_connection(("127.0.0.1", 5432)) as connection:
        connection.sendall(request + encode_message(b"X", b""))
        return [connection.makefile("rb").read().count(b"answer"), batch_count]


def handler(event: dict[str, Any], context: Any) -> Any:
    if event.get("action") == "use_pool":
        return use_pool(event["name"])
    if event.get("action") == "use_image":
        return [run_statement(image_connection, "SELECT 1"), outside_results]
    if event.get("action") == "send_random_messages":
        return send_random_messages(event["seed"])
    results = [run_step(step) for step in event["steps"]]
    # The script of an aborted execution, such as a hedge, can stop before it has ended its block.
    while aborted_connections:
        if (connection := aborted_connections.pop()) is not image_connection:
            connection.close()
    ledger.stage_entries(context, [{"step_count": len(results)}])
    if event.get("raises") or (event.get("is_strict") and "error" in str(results)):
        raise ValueError(results)
    return results
