"""Exercises the Python SDK. The phase `FAILING_PHASE` raises, and `HANGING_PHASE` hangs."""

import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from functools import partial

import snapshot_restore_py

import clonesafe

events = []


def record_event(name):
    if os.environ.get("FAILING_PHASE") == name:
        raise RuntimeError(f"{name} failed on purpose")
    if os.environ.get("HANGING_PHASE") == name:
        threading.Event().wait()
    events.append(name)


record_event("import")
for suffix in ("1", "2"):
    clonesafe.register_before_checkpoint(partial(record_event, f"before_{suffix}"))
    clonesafe.register_after_restore(partial(record_event, f"after_{suffix}"))
snapshot_restore_py.register_before_snapshot(record_event, "aws_before")
snapshot_restore_py.register_after_restore(lambda name: record_event(name), name="aws_after")

# The runtime's own connections must ignore this.
socket.setdefaulttimeout(0.001)
ledger = clonesafe.Ledger(4)
image_credential = clonesafe.get_credential()


def compete_for_gil():
    while True:
        time.sleep(0.004)
        sum(range(6000))


for _ in range(int(os.environ.get("THREAD_COUNT", 0))):
    threading.Thread(target=compete_for_gil, daemon=True).start()


def handler(event, context):
    if event["action"] == "echo":
        return event
    if event["action"] == "return_object":
        return object()
    if event["action"] == "stage":
        with ThreadPoolExecutor(4) as executor:
            batches = [[{"index": index}] for index in range(event["count"])]
            list(executor.map(partial(ledger.stage_entries, context), batches))
    if "error" in event:
        raise ValueError(event["error"])
    credential = clonesafe.get_credential()
    return {
        "events": events,
        "identity": clonesafe.get_identity(),
        "request_id": context.request_id,
        "function_name": context.function_name,
        "has_time_left": context.get_remaining_time_in_millis() > 0,
        "has_image_credential": credential.expose_secret() == image_credential.expose_secret(),
        "decimal": Decimal("1.5"),
    }
