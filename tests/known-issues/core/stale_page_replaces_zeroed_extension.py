#!/usr/bin/env python3
"""PAG-1: a page from before a truncation returns in the place of an empty page, and the primary serves its deleted rows.

A queue of payouts is emptied and vacuumed. Concurrent inserts then extend its file by pages of zeros. The disk of the
running primary loses the write of one such page, which keeps its contents from before the truncation.

`--control` leaves the page as it is.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, SetupError, log_message, poll_until, run_scenario, wait_until

PAGE_BYTES = 8192
PAID_COUNT = 30_000
WRITER_COUNT = 12
MAX_ROUND_COUNT = 20


def run_test(cluster):
    primary_index = cluster.start_database()

    def run_sql(statement):
        return cluster.run_sql(primary_index, statement)

    run_sql("CREATE TABLE pending_payouts (payout_id bigserial, note text) WITH (autovacuum_enabled = false); CREATE EXTENSION pg_prewarm")
    path = cluster.get_member_directory(primary_index) / "data" / run_sql("SELECT pg_relation_filepath('pending_payouts')")
    run_sql(f"INSERT INTO pending_payouts (note) SELECT repeat('x', 500) FROM generate_series(1, {PAID_COUNT})")
    run_sql("CHECKPOINT")
    old_contents = path.read_bytes()

    def find_empty_page():
        """Returns the offset of a page of zeros that `old_contents` has too, or None."""
        contents = path.read_bytes()[: len(old_contents)]
        return next((offset for offset in range(0, len(contents), PAGE_BYTES) if not any(contents[offset : offset + PAGE_BYTES])), None)

    for _ in range(MAX_ROUND_COUNT):
        run_sql("DELETE FROM pending_payouts")
        poll_until(lambda: run_sql("VACUUM pending_payouts") or path.stat().st_size == 0, 20)
        run_sql("CHECKPOINT")
        # PostgreSQL adds further pages only while a backend waits for the extension lock.
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            start_time = run_sql("SELECT now() + interval '1 s'")
            statement = f"SELECT pg_sleep_until('{start_time}'); INSERT INTO pending_payouts (note) SELECT repeat('x', 500) FROM generate_series(1, 1000)"
            list(executor.map(run_sql, [statement] * WRITER_COUNT))
        run_sql("CHECKPOINT")
        if (offset := find_empty_page()) is not None:
            break
    else:
        raise SetupError(f"no page of zeros after {MAX_ROUND_COUNT} rounds of concurrent inserts")
    # Other data evicts the table from the shared buffers.
    run_sql("CREATE TABLE history WITH (fillfactor = 10) AS SELECT repeat('x', 700) FROM generate_series(1, 12000)")
    cluster.run_sql(primary_index, "SELECT pg_prewarm('history') FROM generate_series(1, 8)", check=False)
    if not IS_CONTROL:
        log_message(f"reverting page {offset // PAGE_BYTES} on the primary {primary_index}")
        with open(path, "r+b") as file:
            file.seek(offset)
            file.write(old_contents[offset : offset + PAGE_BYTES])
    query = f"SELECT count(*) FROM pending_payouts WHERE payout_id <= {PAID_COUNT}"

    def count_rows_on_primary():
        index = cluster.find_primary()
        return index is not None and cluster.run_sql(index, query, check=False)

    # A server that finds the page stops, and the next primary must not return its rows either.
    row_count = cluster.run_sql(primary_index, query, check=False) or wait_until("a primary", count_rows_on_primary, 120)
    log_message(cluster.get_status_lines())
    has_bug = row_count != "0"
    return has_bug, f"{'BUG' if has_bug else 'correct'}: the primary returns {row_count} deleted rows"


run_scenario(run_test)
