#!/usr/bin/env python3
"""After one cell's restore, a chain with default IDs repeats payouts if the retry stages one more first call.

An order stages one `settle` call for each merchant, and each of those stages a payout. The retry runs the next
version, which settles a fee first. With `--control`, that version settles the fee last.
"""

import collections
import itertools

from cell_restore import back_up_cell, invoke_until_final, query_cell, restore_cell
from harness import LocalCluster, SetupError, create_function, generate_request_ids, is_acknowledgement, run_script, try_client, wait_until

ORDER_COUNT = 40
MERCHANTS = ["first", "second"]
PAYOUT_SOURCE = """
import clonesafe
ledger = clonesafe.Ledger()

def handler(event, context):
    ledger.stage_entries(context, [event])
    return {}
"""
SETTLE_SOURCE = """
import clonesafe
outbox = clonesafe.Outbox()

def handler(event, context):
    outbox.stage_call(context, "payout", event)
    return {}
"""
ORDER_SOURCE = """
import clonesafe
outbox = clonesafe.Outbox()

def handler(event, context):
    for merchant in MERCHANTS:
        payload = {"share": f"{context.request_id}/{merchant}"}
        outbox.stage_call(context, "settle", payload)
    return {}
"""


def deploy_orders(cluster, merchants):
    cluster.run_client("deploy", create_function(cluster, "orders", ORDER_SOURCE.replace("MERCHANTS", repr(merchants)), 'calls = ["settle"]'))


def commit_orders(cluster, request_ids):
    """Returns the number of payouts of each share, once no call is pending."""
    for request_id in request_ids:
        if not is_acknowledgement(response := invoke_until_final(cluster, "orders", request_id, {})):
            raise SetupError(f"{request_id} got {response}")
    pending_sql = "SELECT 1 FROM clonesafe.outbox UNION ALL SELECT 1 FROM clonesafe.messages WHERE state = 'pending'"

    def are_calls_delivered():
        # Cell 0 sends the payouts that cell 1 has lost again, and suspends them.
        try_client(cluster, "messages", "resume", "payout")
        return not any(query_cell(cluster, index, pending_sql) for index in (1, 0) * 3)

    wait_until(are_calls_delivered, "the delivery of all calls")
    entry_sql = "SELECT entry->>'share' FROM clonesafe.ledger_entries WHERE function_name = 'payout'"
    return collections.Counter(query_cell(cluster, 0, entry_sql) + query_cell(cluster, 1, entry_sql))


def run_scenario(is_control):
    request_ids = list(itertools.islice(generate_request_ids("orders", 1, "order"), ORDER_COUNT))
    expected_counts = collections.Counter(f"{request_id}/{merchant}" for request_id in request_ids for merchant in MERCHANTS)
    with LocalCluster("--cells", "2", "--spare-slots", "4") as cluster:
        cluster.run_client("deploy", create_function(cluster, "payout", PAYOUT_SOURCE))
        cluster.run_client("deploy", create_function(cluster, "settle", SETTLE_SOURCE, 'calls = ["payout"]'))
        deploy_orders(cluster, MERCHANTS)
        backup_directory = back_up_cell(cluster, 1)
        if commit_orders(cluster, request_ids) != expected_counts:
            raise SetupError("a share has not exactly one payout before the restore")
        deploy_orders(cluster, [*MERCHANTS, "fee"] if is_control else ["fee", *MERCHANTS])
        restore_cell(cluster, 1, backup_directory)
        try_client(cluster, "status", "--wait", "10s")
        counts = commit_orders(cluster, request_ids)
        causes = collections.Counter(message["dead_letter_cause"] for name in ("settle", "payout") for message in cluster.list_messages(name))
        repeat_count = sum(count > 1 for count in counts.values())
        print(f"of {len(expected_counts)} shares, {repeat_count} have two payouts; dead letters: {dict(causes)}")
        return repeat_count > 0


run_script(run_scenario, __doc__)
