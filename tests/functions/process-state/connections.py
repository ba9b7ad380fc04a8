"""Connections to the host that are open at the checkpoint."""

import errno
import os
import queue
import select
import socket
import threading

TIMEOUT_SECONDS = float(os.environ.get("TIMEOUT_SECONDS", "4"))
outcomes = queue.Queue()


def connect():
    connection = socket.create_connection(("127.0.0.1", 9001))
    connection.sendall(b"GET /clonesafe/v1/ping HTTP/1.1\r\nHost: host\r\n\r\n")
    assert connection.recv(1000).startswith(b"HTTP/1.1 204")
    return connection


def get_outcome(operation):
    try:
        return f"returned {operation()!r}"
    except OSError as error:
        return errno.errorcode[error.errno]


def wait_in_recv():
    outcomes.put(("recv", get_outcome(lambda: blocked_connection.recv(1))))


def wait_in_epoll():
    [(_, events)] = epoll.poll()
    outcomes.put(("epoll", "EPOLLERR" if events & select.EPOLLERR else hex(events)))


blocked_connection, pooled_connection, watched_connection = connect(), connect(), connect()
epoll = select.epoll()
epoll.register(watched_connection, select.EPOLLIN | select.EPOLLET)
for target in (wait_in_recv, wait_in_epoll):
    threading.Thread(target=target).start()


def report():
    result = {"send": get_outcome(lambda: pooled_connection.send(b"stale"))}
    try:
        for _ in range(2):
            result.update([outcomes.get(timeout=TIMEOUT_SECONDS)])
    except queue.Empty:
        pass
    return result
