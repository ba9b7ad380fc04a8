"""Ends the server processes of `multiprocessing`, which a checkpoint cannot hold."""

import os
import signal
import sys


def stop_servers() -> None:
    """End the fork server and the resource tracker. A worker starts its own when it needs them."""
    multiprocessing = sys.modules.get("multiprocessing")
    # The checkpoint refuses the function's own children by name.
    if not multiprocessing or multiprocessing.active_children():
        return
    if module := sys.modules.get("multiprocessing.forkserver"):
        module._forkserver._stop()
    module = sys.modules.get("multiprocessing.resource_tracker")
    if module and (tracker := module._resource_tracker)._pid:
        # On an orderly exit the tracker would unlink the semaphores and shared memory in use.
        os.kill(tracker._pid, signal.SIGKILL)
        tracker._stop()
