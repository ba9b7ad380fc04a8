"""Event loops that run in threads at the checkpoint, and one that the main thread has stopped."""

import asyncio
import os
import signal
import sys
import threading

import uvloop

TIMEOUT_SECONDS = 2


class Service:
    """A periodic task, and a server with an open connection from its own process."""

    def __init__(self, loop):
        self.loop = loop
        threading.Thread(target=loop.run_forever, daemon=True).start()
        asyncio.run_coroutine_threadsafe(self.start_tasks(), loop).result()

    async def start_tasks(self):
        self.tick = asyncio.Event()
        self.task = asyncio.create_task(self.tick_periodically())
        self.server = await asyncio.start_server(self.echo_lines, "127.0.0.1")
        self.streams = await asyncio.open_connection(*self.server.sockets[0].getsockname())
        await self.use_loop()

    async def tick_periodically(self):
        while True:
            await asyncio.sleep(0.01)
            self.tick.set()

    async def echo_lines(self, reader, writer):
        async for line in reader:
            writer.write(line)

    async def use_loop(self):
        for _ in range(2):
            self.tick.clear()
            await self.tick.wait()
        # This uses the loop's thread pool.
        await self.loop.getaddrinfo("localhost", 80)
        reader, writer = self.streams
        writer.write(b"echo\n")
        return (await reader.readline()).decode().strip()


services = [Service(asyncio.new_event_loop()), Service(uvloop.new_event_loop())]
main_loop = asyncio.new_event_loop()
asyncio.set_event_loop(main_loop)
signal_future = main_loop.create_future()
main_loop.add_signal_handler(signal.SIGUSR1, signal_future.set_result, "signal")


def describe_periodic_tasks(_context):
    """Return whether this Python stores a PID with a running loop, and whether each task ended."""

    async def has_ended(service):
        # Unlike `asyncio.sleep`, this does not look up the running loop.
        timer = service.loop.create_future()
        service.loop.call_later(0.1, timer.set_result, None)
        await timer
        return service.task.done()

    futures = [asyncio.run_coroutine_threadsafe(has_ended(each), each.loop) for each in services]
    return [sys.version_info < (3, 12), *(future.result() for future in futures)]


def use_loops(_context):
    futures = [asyncio.run_coroutine_threadsafe(each.use_loop(), each.loop) for each in services]
    results = [future.result(TIMEOUT_SECONDS) for future in futures]
    os.kill(os.getpid(), signal.SIGUSR1)
    return [*results, asyncio.get_event_loop().run_until_complete(signal_future)]
