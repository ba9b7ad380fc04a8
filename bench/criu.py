"""Times CRIU from the start of `criu restore` to the response of the restored process.

The process has its own PID namespace, and no other sandbox, lease or commit.
"""

from __future__ import annotations

import json
import os
import secrets
import struct
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from statistics import median

from bench import processes
from bench.settings import REPOSITORY, BenchmarkError, Metrics

MEASUREMENT_SECONDS = 4


class CriuImage:
    def __init__(self, binary: str, directory: Path) -> None:
        """Compiles and starts the worker, and dumps it into `directory`."""
        self.binary = binary
        self.directory = directory
        worker = directory / "worker"
        source = REPOSITORY / "bench/criu_worker.c"
        subprocess.run(["cc", "-O2", "-static", "-o", worker, source], check=True)
        with subprocess.Popen(
            ["unshare", "--pid", "--fork", "setsid", worker],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        ) as parent:
            assert parent.stdin and parent.stdout
            parent.stdout.read(1)
            [pid] = processes.list_levels([parent.pid])[-1]
            self.pipe_names = [os.readlink(f"/proc/{pid}/fd/{number}") for number in (0, 1)]
            subprocess.run([binary, "dump", "-t", str(pid), "-D", directory], check=True)

    def time_request(self, read_count: int, is_lazy: bool) -> float:
        """Returns the milliseconds until the response, and waits for the process to exit."""
        with ExitStack() as stack:
            work_directory = stack.enter_context(tempfile.TemporaryDirectory(dir="/run"))
            options = ["-D", str(self.directory), "-W", work_directory]
            if is_lazy:
                daemon_command = [self.binary, "lazy-pages", *options, "--status-fd=1", "-o", "log"]
                daemon = subprocess.Popen(daemon_command, stdout=subprocess.PIPE)
                stack.enter_context(daemon)
                stack.callback(daemon.kill)
                assert daemon.stdout
                daemon.stdout.read(1)
                options.append("--lazy-pages")
            for number, name in enumerate(self.pipe_names):
                options += ["--inherit-fd", f"fd[{number}]:{name}"]
            start_time = time.monotonic()
            restorer = subprocess.Popen(
                [self.binary, "restore", *options],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                bufsize=0,
            )
            stack.enter_context(restorer)
            assert restorer.stdin and restorer.stdout
            restorer.stdin.write(struct.pack("QQ", secrets.randbits(64), read_count))
            if restorer.stdout.read(1) != b"Y":
                raise BenchmarkError("the restored process gave no right answer")
            return 1000 * (time.monotonic() - start_time)

    def measure_restores(self, read_count: int, concurrency: int, is_lazy: bool) -> Metrics:
        self.time_request(read_count, is_lazy)
        durations_ms = []
        start_time = time.monotonic()

        def repeat_requests(_: int) -> None:
            while time.monotonic() < start_time + MEASUREMENT_SECONDS:
                durations_ms.append(self.time_request(read_count, is_lazy))

        with ThreadPoolExecutor(concurrency) as executor:
            list(executor.map(repeat_requests, range(concurrency)))
        rate = len(durations_ms) / (time.monotonic() - start_time)
        return {"p50_ms": median(durations_ms), "rate_per_s": rate}


def measure_criu(
    binary: Path,
    modes: list[str],
    read_count: int,
    cpus: list[int],
    concurrency: int,
    work_directory: Path,
) -> dict[str, Metrics]:
    """Runs `main` with a private tmpfs on /run: only there does CRIU cache its kernel probe."""
    script = 'mount -t tmpfs run /run && exec "$@"'
    with tempfile.TemporaryDirectory(dir=work_directory) as directory:
        command = ["unshare", "--mount", "sh", "-c", script, "criu", sys.executable, "-m", __name__]
        command += [str(binary), directory, str(read_count), str(concurrency), *modes]
        with processes.confine_children(cpus):
            result = subprocess.run(command, capture_output=True, text=True, cwd=REPOSITORY)
    if result.returncode != 0:
        raise BenchmarkError(f"CRIU {binary} failed:\n{result.stderr[-2000:]}")
    metrics_by_mode: dict[str, Metrics] = json.loads(result.stdout)
    return metrics_by_mode


def main() -> None:
    binary, directory, read_count, concurrency, *modes = sys.argv[1:]
    image = CriuImage(binary, Path(directory))
    metrics_by_mode = {
        mode: image.measure_restores(int(read_count), int(concurrency), mode == "criu_lazy")
        for mode in modes
    }
    print(json.dumps(metrics_by_mode))


if __name__ == "__main__":
    main()
