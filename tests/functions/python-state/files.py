"""Locks of each kind, and inode numbers."""

import fcntl
import os
import struct
import tempfile
from pathlib import Path

FLOCK_STRUCT = struct.Struct("hhqqi4x")

Path("/tmp/moved").touch()
os.close(os.open("/tmp", os.O_TMPFILE | os.O_RDWR))
os.makedirs("/tmp/parent/child")
os.rename("/tmp/moved", "/tmp/parent/child/moved")
unlinked_fd, unlinked_path = tempfile.mkstemp(dir="/dev/shm")
os.unlink(unlinked_path)

LOCKED_PATHS = ["/tmp/flock", "/tmp/posix", "/dev/shm/description"]
flock_fd, posix_fd, description_fd = (
    os.open(path, os.O_CREAT | os.O_RDWR) for path in LOCKED_PATHS
)
other_fds = [os.open(path, os.O_RDWR) for path in LOCKED_PATHS]
fcntl.flock(flock_fd, fcntl.LOCK_SH)
fcntl.lockf(posix_fd, fcntl.LOCK_EX, 10, 5)
fcntl.fcntl(description_fd, fcntl.F_OFD_SETLK, FLOCK_STRUCT.pack(fcntl.F_RDLCK, 0, 7, 0, 0))


def list_inodes():
    files = [*LOCKED_PATHS, "/tmp/parent", "/tmp/parent/child/moved", unlinked_fd]
    return [os.stat(file).st_ino for file in files]


image_inodes = list_inodes()


def can_flock(operation):
    try:
        fcntl.flock(other_fds[0], operation | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def describe_range_lock(fd):
    query = FLOCK_STRUCT.pack(fcntl.F_WRLCK, 0, 0, 0, 0)
    lock_type, _, start, length, pid = FLOCK_STRUCT.unpack(
        fcntl.fcntl(fd, fcntl.F_OFD_GETLK, query)
    )
    mode = {fcntl.F_RDLCK: "read", fcntl.F_WRLCK: "write"}.get(lock_type)
    return mode and [{os.getpid(): "process", -1: "description"}[pid], mode, start, length]


def describe_locks():
    flock_results = [can_flock(fcntl.LOCK_SH), can_flock(fcntl.LOCK_EX)]
    return [*flock_results, *map(describe_range_lock, other_fds[1:])]


def release_locks(_context):
    held_locks = describe_locks()
    for fd in (flock_fd, posix_fd, description_fd):
        os.close(fd)
    return [held_locks, describe_locks()]


def compare_inodes(_context):
    return list_inodes() == image_inodes
