"""State that a checkpoint must refuse."""

import ctypes
import fcntl
import hashlib
import os
import signal
import socket
import threading
import time

libc = ctypes.CDLL(None)
kind = os.environ["KIND"]
has_name = threading.Event()


def spin():
    libc.prctl(15, b"spinner")
    has_name.set()
    hashlib.pbkdf2_hmac("sha256", b"", b"", 2_000_000_000)


if kind == "child":
    read_fd, write_fd = os.pipe()
    if os.fork() == 0:
        libc.prctl(15, b"sleeper")
        os.write(write_fd, b"x")
        time.sleep(1000)
    os.read(read_fd, 1)
elif kind == "failed_child":
    child_pid = os.fork() or os._exit(3)
    os.waitid(os.P_PID, child_pid, os.WEXITED | os.WNOWAIT)
elif kind == "running_thread":
    threading.Thread(target=spin).start()
    has_name.wait()
elif kind == "lock":
    locked_fd = os.open(__file__, os.O_RDONLY)
    fcntl.flock(locked_fd, fcntl.LOCK_EX)
elif kind == "posix_timer":
    libc.timer_create(time.CLOCK_MONOTONIC, None, ctypes.byref(ctypes.c_void_p()))
elif kind == "pending_signal":
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
    signal.raise_signal(signal.SIGUSR2)
elif kind == "fds_in_flight":
    pair = socket.socketpair()
    socket.send_fds(pair[0], [b"x"], [0])
elif kind == "named_datagram":
    server, client = (socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in range(2))
    server.bind("/tmp/server")
    client.connect("/tmp/server")
elif kind == "pidfd":
    os.pidfd_open(os.getpid())
