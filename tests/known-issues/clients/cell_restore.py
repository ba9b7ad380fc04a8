"""Backs up and restores one cell of `up` as docs/operating/cells.md describes."""

import json
import shutil
import subprocess

from harness import BINARY, SetupError, run_command, wait_until


def list_database_urls(cluster):
    return json.loads(cluster.cluster_file.read_text())["cell_database_urls"]


def query_cell(cluster, cell_index, sql):
    return run_command("psql", "-XAt", list_database_urls(cluster)[cell_index], "-c", sql).splitlines()


def back_up_cell(cluster, cell_index):
    backup_directory = cluster.directory / f"backup-{cell_index}"
    run_command("pg_basebackup", "--dbname", list_database_urls(cluster)[cell_index], "--pgdata", backup_directory, "--checkpoint=fast", "--no-sync")
    return backup_directory


def restore_cell(cluster, cell_index, backup_directory):
    data_directory = cluster.directory / "data"
    server_directory = data_directory / (f"cell-{cell_index}" if cell_index else ".") / "postgres"
    cluster.stop_cluster()
    shutil.rmtree(server_directory / "data")
    run_command("cp", "-a", backup_directory, server_directory / "data")
    run_command("chown", "-R", "--reference", server_directory / "password", server_directory)
    command = [BINARY, "restore", "--data-dir", data_directory, "--live"]
    refusal = subprocess.run(command, capture_output=True, text=True, timeout=180).stderr
    if "--accept-end" not in refusal:
        raise SetupError(f"restore printed no end time: {refusal}")
    run_command(*command, "--accept-end", refusal.split()[-1])
    cluster.cluster_file.unlink(missing_ok=True)
    cluster.start_cluster()


def invoke_until_final(cluster, function_name, request_id, payload):
    """Repeats the request while it gets 429, 503, 504 or a connection error."""

    def send_attempt():
        response = cluster.invoke_function(function_name, request_id, payload)
        return response.status not in (0, 429, 503, 504) and response

    return wait_until(send_attempt, f"a final response to {request_id}")
