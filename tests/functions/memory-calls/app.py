"""Makes seeded memory calls on memory from initialization, and returns the result of each.

`python3 app.py EVENT` prints the results that Linux gives without a checkpoint.
"""

import ctypes
import errno
import json
import mmap
import os
import random
import signal
import sys
import tempfile
import threading
import zlib
from concurrent.futures import ThreadPoolExecutor

PAGE_SIZE = 4096
MAP_FIXED = 0x10
MAY_MOVE, FIXED_TARGET, KEEP_SOURCE = 1, 2, 4
READ_WRITE = mmap.PROT_READ | mmap.PROT_WRITE
CALL_NUMBERS = {"mmap": 9, "mprotect": 10, "munmap": 11, "mremap": 25, "madvise": 28, "time": 201}
FIRST_ADDRESS = 0x2000_F000_0000
ADDRESS_STRIDE = 128 << 20
# More than the seccomp filter has ranges.
BLOCK_COUNT = 80
THREAD_COUNT = 4

libc = ctypes.CDLL(None, use_errno=True)
libc.syscall.restype = ctypes.c_long


def call_kernel(name, *arguments):
    padded_arguments = (*arguments, 0, 0, 0, 0, 0)[:6]
    result = libc.syscall(CALL_NUMBERS[name], *map(ctypes.c_long, padded_arguments))
    return errno.errorcode[ctypes.get_errno()] if result == -1 else result


def map_memory(address, length, protection, fd=-1):
    flags = mmap.MAP_PRIVATE | MAP_FIXED | (mmap.MAP_ANONYMOUS if fd < 0 else 0)
    assert call_kernel("mmap", address, length, protection, flags, fd, 3 * PAGE_SIZE) == address


def compute_checksum(address, length):
    return zlib.crc32((ctypes.c_char * length).from_address(address))


class Block:
    """One mapping, which alternates between two addresses with unmapped memory after them."""

    def __init__(self, index, fd):
        generator = random.Random(index)
        self.address = FIRST_ADDRESS + 2 * index * ADDRESS_STRIDE + index * PAGE_SIZE
        self.spare_address = self.address + ADDRESS_STRIDE
        page_count = 9000 if index == 0 else generator.choice([3, 70, 200, 400])
        self.length = page_count * PAGE_SIZE
        self.is_file = index % 5 == 1
        map_memory(self.address, self.length, READ_WRITE, fd if self.is_file else -1)
        # Untouched runs divide a block into several extents.
        untouched_parity = None if index == 0 else generator.choice([None, 0, 1])
        for page in range(page_count):
            if page // 80 % 2 != untouched_parity:
                ctypes.memset(self.address + page * PAGE_SIZE, generator.randrange(1, 256), 3000)

    def choose_range(self, generator):
        offset = generator.randrange(0, self.length, PAGE_SIZE)
        return self.address + offset, generator.randint(1, self.length - offset)

    def choose_growth(self, generator):
        return self.length + generator.randint(1, 40) * PAGE_SIZE

    def write_bytes(self, generator):
        address, length = self.choose_range(generator)
        ctypes.memset(address, generator.randrange(1, 256), min(length, 20_000))

    def discard_pages(self, generator):
        return call_kernel("madvise", *self.choose_range(generator), mmap.MADV_DONTNEED)

    def discard_with_unmapped_pages(self, generator):
        length = (1 << 20) + generator.randint(1, 2 * self.length)
        return call_kernel("madvise", self.address - (1 << 20), length, mmap.MADV_DONTNEED)

    def free_pages(self, generator):
        address, _ = self.choose_range(generator)
        result = call_kernel("madvise", address, PAGE_SIZE, mmap.MADV_FREE)
        if not self.is_file:
            # The contents are undefined until the next write.
            ctypes.memset(address, 1, PAGE_SIZE)
        return result

    def discard_in_child(self, generator):
        address, length = self.choose_range(generator)
        if (pid := os.fork()) == 0:
            call_kernel("madvise", address, length, mmap.MADV_DONTNEED)
            os._exit(compute_checksum(self.address, self.length) % 256)
        return os.waitpid(pid, 0)[1]

    def resize_in_place(self, generator):
        shorter_length = generator.randint(1, self.length // PAGE_SIZE) * PAGE_SIZE
        old_length = self.length
        self.length = generator.choice([shorter_length, self.choose_growth(generator)])
        return call_kernel("mremap", self.address, old_length, self.length)

    def shrink_and_grow(self, generator):
        _, length = self.choose_range(generator)
        call_kernel("mremap", self.address, self.length, length)
        return call_kernel("mremap", self.address, length, self.length)

    def grow_against_obstacle(self, generator):
        obstacle, length = self.address + self.length, self.choose_growth(generator)
        map_memory(obstacle, PAGE_SIZE, 0)
        results = [
            call_kernel("mremap", self.address, self.length, length),
            call_kernel("mremap", self.address, self.length + 1, length + 1, MAY_MOVE),
        ]
        address = call_kernel("mremap", self.address, self.length, length, MAY_MOVE)
        self.length, flags = length, MAY_MOVE | FIXED_TARGET
        return [*results, call_kernel("mremap", address, length, length, flags, self.address)]

    def move_to_spare_address(self, generator, flags=0):
        length = self.length
        if not flags:
            length = generator.choice([length, self.choose_growth(generator), 2 * PAGE_SIZE])
        flags |= MAY_MOVE | FIXED_TARGET
        result = call_kernel("mremap", self.address, self.length, length, flags, self.spare_address)
        self.address, self.spare_address, self.length = self.spare_address, self.address, length
        return result

    def move_and_keep_source(self, generator):
        result = self.move_to_spare_address(generator, KEEP_SOURCE)
        checksum = compute_checksum(self.spare_address, self.length)
        return [result, checksum, call_kernel("munmap", self.spare_address, self.length)]

    def change_while_read_only(self, generator):
        call_kernel("mprotect", self.address, self.length, mmap.PROT_READ)
        operations = [self.discard_pages, self.resize_in_place, self.move_to_spare_address]
        result = generator.choice(operations)(generator)
        pages = range(self.address, self.address + self.length, PAGE_SIZE)
        is_read_only = all(call_kernel("time", page) == "EFAULT" for page in pages[::-7])
        call_kernel("mprotect", self.address, self.length, READ_WRITE)
        return [result, is_read_only]

    def pass_invalid_arguments(self, generator):
        address, length, growth = self.address, self.length, self.choose_growth(generator)
        return [
            call_kernel("madvise", address + 1, length, mmap.MADV_DONTNEED),
            call_kernel("madvise", address, -1, mmap.MADV_DONTNEED),
            call_kernel("madvise", address, 0, mmap.MADV_DONTNEED),
            call_kernel("mremap", address + 1, length, growth),
            call_kernel("mremap", address, length, 0),
            call_kernel("mremap", address, length, growth, 64),
            call_kernel("mremap", address, length, growth, FIXED_TARGET, self.spare_address),
            call_kernel("mremap", address, length, growth, MAY_MOVE | FIXED_TARGET, address),
            call_kernel("mremap", address, growth, 2 * growth, MAY_MOVE),
        ]


OPERATIONS = [
    Block.write_bytes,
    Block.discard_pages,
    Block.discard_with_unmapped_pages,
    Block.free_pages,
    Block.discard_in_child,
    Block.resize_in_place,
    Block.shrink_and_grow,
    Block.grow_against_obstacle,
    Block.move_to_spare_address,
    Block.move_and_keep_source,
    Block.change_while_read_only,
    Block.pass_invalid_arguments,
]

with open("mapped.bin", "rb") as file:
    blocks = [Block(index, file.fileno()) for index in range(BLOCK_COUNT)]
with tempfile.TemporaryFile(buffering=0) as file:
    file.write(b"contents" * 1024)
    temporary_mapping = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)


def run_operations(seed, block_index, operations):
    generator, block = random.Random(f"{seed} {block_index}"), blocks[block_index]
    return [
        f"block {block_index} {operation.__name__}: {operation(block, generator)}, "
        f"checksum {compute_checksum(block.address, block.length)}"
        for operation in generator.choices(operations, k=4)
    ]


def discard_forever(started):
    while True:
        blocks[0].discard_pages(random)
        started.set()


def handler(event, context):
    operations = [getattr(Block, event["operation"])] if "operation" in event else OPERATIONS
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.siginterrupt(signal.SIGALRM, False)
    signal.setitimer(signal.ITIMER_REAL, 0.002, 0.002)
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        indexes = range(event.get("block_count", BLOCK_COUNT))
        runs = executor.map(lambda index: run_operations(event["seed"], index, operations), indexes)
        # The signals now interrupt the threads that make the calls.
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
        results = [result for run in runs for result in run]
    signal.setitimer(signal.ITIMER_REAL, 0)
    temporary_mapping.madvise(mmap.MADV_DONTNEED)
    # The worker is killed during one of this thread's calls.
    started = threading.Event()
    threading.Thread(target=discard_forever, args=[started], daemon=True).start()
    started.wait()
    return [*results, f"temporary file: checksum {zlib.crc32(temporary_mapping)}"]


if __name__ == "__main__":
    print(json.dumps(handler(json.loads(sys.argv[1]), None)))
