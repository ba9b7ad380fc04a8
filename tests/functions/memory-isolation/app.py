"""Reports what a worker inherits, then makes a change that /proc/PID/maps does not show."""

import ctypes
import mmap
import os

libc = ctypes.CDLL(None)
libc.syscall.restype = ctypes.c_long
redirect = ctypes.CDLL("./libredirect.so")

SYS_MMAP, SYS_MUNMAP, SYS_MREMAP, SYS_MADVISE = 9, 11, 25, 28
MAP_FIXED, MAP_NORESERVE, MREMAP_TO_ADDRESS, MADV_WIPEONFORK = 0x10, 0x4000, 3, 18
LENGTH = 4 * mmap.PAGESIZE
PLAIN, WIPED, OMITTED, UNMAPPED = (index << 40 for index in range(1, 5))
# Unused bytes after the launcher's code, in the same page.
LAUNCHER_PADDING = 0x4A00_0000_0800


def make_call(*arguments):
    result = libc.syscall(*map(ctypes.c_long, arguments))
    assert result != -1, arguments


def map_zeros(address, advice=None):
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE
    make_call(SYS_MMAP, address, LENGTH, mmap.PROT_READ | mmap.PROT_WRITE, flags, -1, 0)
    if advice:
        make_call(SYS_MADVISE, address, LENGTH, advice)


def move_zeros(address, advice=None):
    map_zeros(UNMAPPED, advice)
    make_call(SYS_MREMAP, UNMAPPED, LENGTH, LENGTH, MREMAP_TO_ADDRESS, address)


def redirect_host_write():
    assert redirect.redirect_host_write(ctypes.c_long(LAUNCHER_PADDING))


def read_in_child(address):
    """Returns 1 if a child inherits the byte at `address`, 0 if it is wiped, or -SIGSEGV."""
    byte = ctypes.c_byte.from_address(address)
    byte.value = 1
    pid = os.fork()
    if pid == 0:
        os._exit(byte.value)
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])


CHANGES = {
    "replace_wiped": lambda: map_zeros(WIPED),
    "replace_omitted": lambda: map_zeros(OMITTED),
    "move_plain": lambda: move_zeros(WIPED),
    "move_wiped": lambda: move_zeros(PLAIN, MADV_WIPEONFORK),
    "move_omitted": lambda: move_zeros(PLAIN, mmap.MADV_DONTFORK),
    "redirect_host_write": redirect_host_write,
}
map_zeros(PLAIN)
map_zeros(WIPED, MADV_WIPEONFORK)
map_zeros(OMITTED, mmap.MADV_DONTFORK)


def handler(event, context):
    state = {
        "child_results": [read_in_child(address) for address in (PLAIN, WIPED, OMITTED)],
        "launcher_padding": ctypes.string_at(LAUNCHER_PADDING).decode(),
    }
    if "change" in event:
        CHANGES[event["change"]]()
    page = os.stat("/dev/sysgenid")
    return {"slot_id": f"{page.st_dev} {page.st_atime_ns}", "state": state}
