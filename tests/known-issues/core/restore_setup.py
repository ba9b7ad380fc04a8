"""Backs up and restores the three members as docs/operating/backup.md describes. The other nodes keep running."""

import json
import shutil
from pathlib import Path

from harness import BINARY, MEMBER_INDEXES, log_message, run_command, run_process, wait_until


def back_up_database(cluster):
    """Returns the backup's directory, once `pg_basebackup` and `pg_verifybackup` have accepted it, or None."""
    primary_index, backup_directory = cluster.find_primary(), cluster.directory / "backup"
    program_directory = Path(cluster.run_sql(primary_index, "SELECT setting FROM pg_config WHERE name = 'BINDIR'"))
    for arguments in (["pg_basebackup", "--dbname", cluster.get_member_url(primary_index), "--checkpoint", "fast", "--pgdata"], ["pg_verifybackup"]):
        result = run_process(program_directory / arguments[0], *arguments[1:], backup_directory)
        if result.returncode != 0:
            return log_message(f"{arguments[0]} failed: {result.stderr[-300:]}")
    return backup_directory


def restore_database(cluster, backup_directory):
    """Returns the index of the restored primary."""
    owner = (cluster.get_member_directory(0) / "data").stat()
    for index in MEMBER_INDEXES:
        cluster.stop_process(f"member-{index}")
    for index in MEMBER_INDEXES:
        shutil.rmtree(cluster.get_member_directory(index))
    directory = cluster.get_member_directory(0)
    directory.mkdir(mode=0o700)
    run_command("cp", "-a", backup_directory, directory / "data")
    run_command("chown", "-R", f"{owner.st_uid}:{owner.st_gid}", directory)
    command = [BINARY, "restore", "--data-dir", directory, "--live"]
    refusal = run_process(*command)
    run_command(*command, "--accept-end", (refusal.stdout + refusal.stderr).split()[-1])
    for index in MEMBER_INDEXES:
        cluster.start_member(index)
    return cluster.wait_for_trusted_members()


def invoke_until_final(cluster, function_name, request_id, payload):
    """Returns the first response with status 200."""
    path = f"/2015-03-31/functions/{function_name}/invocations"

    def send_attempt():
        return (response := cluster.send_request("POST", path, json.dumps(payload), request_id)).status == 200 and response

    return wait_until(f"a final response to {request_id}", send_attempt)
