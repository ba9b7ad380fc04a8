#!/usr/bin/env python3
"""After cell 1's restore, a retried authorization returns its void's default request ID. Cancelling that ID does not stop the void.

The new call is a dead letter (`repeated_after_restore`), and the lost execution's void in cell 0 stays pending under an ID that
no ledger entry has. With --control, the backup follows the authorizations.
"""

import json
import time

from harness import Cluster, create_request_ids, run_script, wait_until

SOURCE = """
import clonesafe
outbox = clonesafe.Outbox()

def handler(event, context):
    if "void_id" in event:
        outbox.stage_cancellation(context, "void", event["void_id"])
    elif "delay_s" in event:
        return outbox.stage_call(context, "void", {"tag": context.request_id}, delay_seconds=event["delay_s"])
"""
PAYMENT_COUNT, DELAY_S = 20, 3600


def run_scenario(is_control):
    with Cluster("--cells", "2") as cluster:
        cluster.deploy_function("void")
        cluster.deploy_function("cards", 'calls = ["void"]', source=SOURCE)
        request_ids = create_request_ids("cards", "authorize", 1, PAYMENT_COUNT)

        def authorize_payments():
            return [json.loads(cluster.commit_request("cards", item, {"delay_s": DELAY_S}).body) for item in request_ids]

        backup_directory = None if is_control else cluster.back_up_cell(1)
        authorize_payments()
        wait_until(lambda: len(cluster.list_messages("void")) == PAYMENT_COUNT, "the pending voids")
        cluster.restore_cell(1, backup_directory or cluster.back_up_cell(1))
        for void_id in authorize_payments():
            cluster.commit_request("cards", f"capture-{void_id}", {"void_id": void_id})
        wait_until(lambda: cluster.run_client("messages", "resume", "void"), "the end of the suspension")
        wait_until(lambda: not cluster.query_rows("SELECT FROM clonesafe.outbox"), "empty outboxes")
        time.sleep(2)
        messages = cluster.list_messages("void")
        return bool(messages), f"all {PAYMENT_COUNT} captures are acknowledged, and {len(messages)} voids remain: {messages[:1]}"


run_script(run_scenario, __doc__)
