#!/usr/bin/env python3
"""The store's file system is full when a function is deleted. Its chunks must be erased within seconds, which frees space."""

import contextlib
import os
import time

from harness import Cluster, run_command, run_script

ERASURE_TIMEOUT_S = 75


def is_chunk(path):
    # On a full file system, the gateway deletes a chunk before it writes the tombstone.
    try:
        return path.stat().st_size > 1000
    except FileNotFoundError:
        return False


def run_scenario(is_control):
    with Cluster(host_count=1, service_count=1) as cluster:
        store, image = cluster.directory / "store", cluster.directory / "store.image"
        cluster.stop_node("gateway-0")
        run_command("mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-d", store, image, "400M")
        run_command("mount", "-o", "loop", image, store)
        cluster.mount_points.append(store)
        cluster.start_node("gateway-0")
        cluster.wait_for_gateways()
        cluster.deploy_function("pay", "--env", "BALLAST_MIB=60", name="retired")
        if not is_control:
            # Another application's file takes the remaining space.
            with open(store / "other", "wb", buffering=0) as file:
                for size in (1 << 20, 4096):
                    with contextlib.suppress(OSError):
                        for _ in range(1000):
                            os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)

        def count_chunks():
            return sum(map(is_chunk, (store / "objects").iterdir()))

        first_count = count_chunks()
        cluster.run_client("delete", "retired")
        deadline = time.time() + ERASURE_TIMEOUT_S
        while count_chunks() and time.time() < deadline:
            time.sleep(1)
        remaining_count = count_chunks()
        print(cluster.run_client("status", check=False).stdout.splitlines()[0])
        print(*cluster.read_log("gateway-0").splitlines()[-1:])
        deployment = cluster.deploy_function("pay", check=False)
        print("The next deploy:", deployment.stderr.splitlines()[-1])
        return remaining_count > 0, f"{remaining_count} of {first_count} chunks of the deleted function remain, and the next deploy exited with {deployment.returncode}"


run_script(run_scenario, __doc__)
