#!/usr/bin/env python3
"""OPS-3: a backup silently copies a page of garbage from a running primary.

One standby is down for maintenance, so the primary does not hand over. One sector of its table of request IDs is
overwritten. `pg_basebackup` and `pg_verifybackup` succeed, and the backup cannot be restored.

`--control` leaves the page as it is. `--all-members` keeps both standbys running.
"""

import random
import signal
import sys

from harness import IS_CONTROL, SetupError, is_acknowledged, log_message, poll_until, run_scenario
from restore_setup import back_up_database, restore_database

PAYMENT_COUNT = 10


def run_test(cluster):
    primary_index = cluster.start_database()
    cluster.start_services()
    cluster.deploy_function()
    request_ids = cluster.commit_payments("early", PAYMENT_COUNT)
    standby_index = (primary_index + 1) % 3
    if "--all-members" not in sys.argv:
        cluster.stop_process(f"member-{standby_index}", signal.SIGTERM)
    relative_path = cluster.run_sql(primary_index, "SELECT pg_relation_filepath('clonesafe.epoch_requests_1')")
    cluster.run_sql(primary_index, "VACUUM FREEZE clonesafe.epoch_requests_1")
    cluster.run_sql(primary_index, "CHECKPOINT")
    if not IS_CONTROL:
        with open(cluster.get_member_directory(primary_index) / "data" / relative_path, "r+b") as file:
            file.write(random.Random(1).randbytes(512))
    if not (backup_directory := back_up_database(cluster)):
        return False, "correct: the backup failed"
    log_message(f"the backup succeeded: {cluster.get_status_lines()}")
    if f"member-{standby_index}" not in cluster.processes:
        cluster.start_member(standby_index)
    try:
        restore_database(cluster, backup_directory)
    except SetupError as error:
        log_message(f"{error}: {cluster.get_status_lines()}")
        if IS_CONTROL:
            raise
        return True, "BUG: the backup succeeded, and cannot be restored"
    poll_until(lambda: is_acknowledged(cluster.send_payment()), 30)
    statuses = [cluster.send_payment(request_id).status for request_id in request_ids[:3]]
    log_message(f"{cluster.get_status_lines()}; audit exits with {cluster.run_client_command('audit').returncode}")
    has_bug = statuses != [200] * 3
    return has_bug, f"{'BUG' if has_bug else 'correct'}: after the restore, retries of acknowledged requests get {statuses}"


run_scenario(run_test)
