#!/usr/bin/env python3
"""After a restore of cell 1 and a later one of cell 0, orders that stay committed have no payout.

Only a dead letter remains, which calls the payout a repetition. With `--control`, cell 1 is not restored.
"""

import itertools

from cell_restore import back_up_cell, invoke_until_final, query_cell, restore_cell
from harness import LocalCluster, SetupError, create_function, generate_request_ids, is_acknowledgement, run_script, try_client, wait_until

ORDER_COUNT = 40
TARGET_SOURCE = """
import clonesafe
ledger = clonesafe.Ledger()

def handler(event, context):
    ledger.stage_entries(context, [event])
    return {}
"""
ORDER_SOURCE = """
import clonesafe
outbox = clonesafe.Outbox()

def handler(event, context):
    outbox.stage_call(context, "payout", {"order": context.request_id})
    return {}
"""


def commit_orders(cluster, request_ids):
    """Returns the order of each payout in the ledger, once no call is pending."""
    for request_id in request_ids:
        if not is_acknowledgement(response := invoke_until_final(cluster, "orders", request_id, {})):
            raise SetupError(f"{request_id} got {response}")
    pending_sql = "SELECT 1 FROM clonesafe.outbox UNION ALL SELECT 1 FROM clonesafe.messages WHERE state = 'pending'"
    wait_until(lambda: not any(query_cell(cluster, index, pending_sql) for index in (1, 0)), "the delivery of all calls")
    entry_sql = "SELECT entry->>'order' FROM clonesafe.ledger_entries WHERE function_name = 'payout'"
    return query_cell(cluster, 0, entry_sql) + query_cell(cluster, 1, entry_sql)


def run_scenario(is_control):
    request_ids = list(itertools.islice(generate_request_ids("orders", 1, "order"), ORDER_COUNT))
    with LocalCluster("--cells", "2", "--spare-slots", "4") as cluster:
        cluster.run_client("deploy", create_function(cluster, "payout", TARGET_SOURCE))
        cluster.run_client("deploy", create_function(cluster, "orders", ORDER_SOURCE, 'calls = ["payout"]'))
        backup_directories = [back_up_cell(cluster, index) for index in range(2)]
        commit_orders(cluster, request_ids)
        for cell_index in [0] if is_control else [1, 0]:
            if sorted(commit_orders(cluster, request_ids)) != sorted(request_ids):
                raise SetupError(f"an order has not exactly one payout before the restore of cell {cell_index}")
            restore_cell(cluster, cell_index, backup_directories[cell_index])
            wait_until(lambda: try_client(cluster, "messages", "resume", "payout").returncode == 0, "messages resume")
        missing_count = len(set(request_ids) - set(commit_orders(cluster, request_ids)))
        causes = [message["dead_letter_cause"] for message in cluster.list_messages("payout")]
        print(f"{missing_count} of {ORDER_COUNT} committed orders have no payout; {len(causes)} dead letters have the causes {set(causes)}")
        return missing_count > 0


run_script(run_scenario, __doc__)
