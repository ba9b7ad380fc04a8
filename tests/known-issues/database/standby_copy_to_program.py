#!/usr/bin/env python3
"""HA-11: a standby's `COPY ... TO PROGRAM` whose program is slow stops commits until that program ends.

One standby is down for maintenance, and the other exports the ledger to a program that takes 30 s, like a slow upload.
The conflict is the runner's own pruning of old row versions.

`--control` runs a query with the same snapshot and duration that waits in `pg_sleep`.
"""

import signal
import time

from harness import IS_CONTROL, MEMBER_INDEXES, is_acknowledged, log_message, run_scenario

EXPORT_DURATION_S = 30
MAX_EXPECTED_GAP_S = 5


def run_test(cluster):
    for index in MEMBER_INDEXES:
        cluster.create_disk(index)
    primary_index = cluster.start_database()
    cluster.start_services()
    cluster.deploy_function()
    cluster.commit_payments("before", 10)
    stopped_index, standby_index = (index for index in MEMBER_INDEXES if index != primary_index)
    cluster.stop_process(f"member-{stopped_index}", signal.SIGTERM)
    query = f"COPY clonesafe.ledger_entries TO PROGRAM 'cat > /dev/null; sleep {EXPORT_DURATION_S}'"
    if IS_CONTROL:
        query = f"SELECT count(*), pg_sleep({EXPORT_DURATION_S}) FROM clonesafe.ledger_entries"
    cluster.start_process("export", "psql", "-XAt", "-d", cluster.get_member_url(standby_index), "-c", query)
    start_time = last_time = time.monotonic()
    longest_gap_s, failure_count = 0, 0
    while time.monotonic() < start_time + EXPORT_DURATION_S + 5:
        if is_acknowledged(cluster.send_payment()):
            longest_gap_s, last_time = max(longest_gap_s, time.monotonic() - last_time), time.monotonic()
        else:
            failure_count += 1
            log_message(cluster.get_status_lines())
    longest_gap_s = max(longest_gap_s, time.monotonic() - last_time)
    log_message(f"the query's output: {cluster.read_log('export')!r}")
    has_bug = longest_gap_s > MAX_EXPECTED_GAP_S
    return has_bug, f"{'BUG' if has_bug else 'correct'}: the longest gap between commits was {longest_gap_s:.1f} s; {failure_count} attempts failed"


run_scenario(run_test)
