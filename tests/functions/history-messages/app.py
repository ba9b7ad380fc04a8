"""The history checker's function for messages. Its entry records what each execution staged."""

from typing import Any

import clonesafe

ledger = clonesafe.Ledger()
outbox = clonesafe.Outbox()


def handler(event: dict[str, Any], context: clonesafe.Context) -> None:
    execution_id = clonesafe.generate_id()
    name = context.function_name
    call_ids = [
        outbox.stage_call(context, name, {"parent_id": execution_id}, delay_seconds=delay_s)
        for delay_s in event.get("call_delays_s", [])
    ]
    if cancelled_id := event.get("cancelled_id"):
        outbox.stage_cancellation(context, name, cancelled_id)
    execution = {
        "id": execution_id,
        "parent_id": event.get("parent_id"),
        "call_ids": call_ids,
        "cancelled_id": cancelled_id,
    }
    if event.get("is_invalid"):
        # Only the database rejects U+0000, so the request shares a batch with valid ones.
        execution["parent_id"] = "\0"
    ledger.stage_entries(context, [execution, {"id": execution_id}])
    if event.get("fails"):
        raise ValueError("failed on purpose")
