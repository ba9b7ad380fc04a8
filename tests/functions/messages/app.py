"""Test function: stages what its payload lists, and then ends as its payload says."""

import os
import signal
import time
from typing import Any

import clonesafe

ledger = clonesafe.Ledger()
outbox = clonesafe.Outbox()
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])


def handler(event: dict[str, Any], context: clonesafe.Context) -> list[str]:
    print(f"executing {context.request_id};", flush=True)
    entry = {"caller": context.caller, "label": event.get("label")}
    ledger.stage_entries(context, [entry] * event.get("entry_count", 1))
    request_ids = [outbox.stage_call(context, **call) for call in event.get("calls", [])]
    for function_name, request_id in event.get("cancellations", []):
        outbox.stage_cancellation(context, function_name, request_id)
    for webhook in event.get("webhooks", []):
        outbox.stage_webhook(context, **webhook)
    for endpoint_name, request_id in event.get("webhook_cancellations", []):
        outbox.stage_webhook_cancellation(context, endpoint_name, request_id)
    ending = None if "IS_FIXED" in os.environ else event.get("ending")
    if ending == "error":
        raise ValueError("failed on purpose")
    if ending == "crash":
        os._exit(1)
    if ending == "timeout":
        time.sleep(600)
    if ending == "signal":
        signal.sigwait([signal.SIGUSR1])
    return request_ids
