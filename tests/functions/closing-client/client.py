"""A runtime that reads every response until the end of its connection."""

import re
import socket


def call(method, path, body=""):
    with socket.create_connection(("127.0.0.1", 9001)) as connection:
        head = f"{method} /2018-06-01/runtime/{path} HTTP/1.1\r\nConnection: close\r\n"
        connection.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        return connection.makefile().read()


call("GET", "restore/next")
while True:
    execution_id = re.search(r"(?i)aws-request-id: (\S+)", call("GET", "invocation/next"))[1]
    call("POST", f"invocation/{execution_id}/response", '"served"')
