#!/usr/bin/env python3
"""HA-1: a running primary whose `pg_filenode.map` has reverted refuses every new session, and is never replaced.

The disk loses the write of that file by `REINDEX SYSTEM`. The ledger node is then restarted, so it needs new sessions.

`--control` leaves the file as it is.
"""

import signal

from harness import IS_CONTROL, is_acknowledged, log_message, poll_until, run_scenario

FAILOVER_TIMEOUT_S = 30


def run_test(cluster):
    primary_index = cluster.start_database()
    cluster.start_services()
    cluster.deploy_function()
    cluster.commit_payments("early", 1)
    path = cluster.get_member_directory(primary_index) / "data/base/5/pg_filenode.map"
    old_contents = path.read_bytes()
    cluster.run_sql(primary_index, "REINDEX SYSTEM postgres")
    cluster.run_sql(primary_index, "CHECKPOINT")
    cluster.commit_payments("late", 1)
    if not IS_CONTROL:
        with open(path, "r+b") as file:
            file.write(old_contents)
    cluster.stop_process("ledger-a", signal.SIGTERM)
    cluster.start_service("ledger", "a")
    is_serving = poll_until(lambda: is_acknowledged(cluster.send_payment()), FAILOVER_TIMEOUT_S)
    log_message(cluster.get_status_lines())
    log_message(cluster.read_log("ledger-a").splitlines()[-1:])
    if is_serving:
        return False, "correct: payments commit"
    return True, f"BUG: no payment commits for {FAILOVER_TIMEOUT_S} s, although both standbys are intact"


run_scenario(run_test)
