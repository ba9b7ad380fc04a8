"""Fills and holds connections to itself."""

import select
import socket
import struct
import time

retained = []


def create_tcp_pair():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return socket.create_connection(listener.getsockname()), listener.accept()[0]


def fill_connection(pair, requested_bytes):
    """Returns how many bytes the connection accepts while nobody reads."""
    sender, receiver = pair
    with sender, receiver:
        if requested_bytes:
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, requested_bytes)
            receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, requested_bytes)
        sender.setblocking(False)
        byte_count = 0
        while select.select([], [sender], [], 0.05)[1]:
            byte_count += sender.send(bytes(1 << 20))
        return byte_count


def fill_connections():
    return [
        fill_connection(create_pair(), requested_bytes)
        for create_pair in (create_tcp_pair, socket.socketpair)
        for requested_bytes in (None, 2 << 20)
    ]


def hold_connections(connection_count, duration_ms):
    """Leaves empty connections unaccepted. A closed client lasts until its FIN is acknowledged."""
    retained.clear()
    for index in range(connection_count):
        if index % 100 == 0:
            retained.append(socket.create_server(("127.0.0.1", 0), backlog=100))
        socket.create_connection(retained[-1].getsockname()).close()
    time.sleep(duration_ms / 1000)


def hold_sockets(socket_count, duration_ms):
    """Holds exactly `socket_count` sockets and never more, because a reset frees each client."""
    retained.clear()
    for index in range(socket_count - 1):
        if index % 100 == 0:
            retained.append(socket.create_server(("127.0.0.1", 0), backlog=100))
            continue
        with socket.create_connection(retained[-1].getsockname()) as client:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    retained.append(socket.socket())
    time.sleep(duration_ms / 1000)


def handler(event, _context):
    return globals()[event["action"]](*event["arguments"])
