#!/usr/bin/env bash
# Replaces the requests of a benchmark database with those of SECONDS seconds at RATE a second, and
# makes the oldest begin to expire. Only those that a run can reach have a full-sized response.
set -euo pipefail
if [ $# -ne 3 ]; then
    echo "usage: $0 DATABASE_URL RATE SECONDS" >&2
    exit 2
fi
url=$1 rate=$2 seconds=$3
full_sized_seconds=400

run_sql() {
    psql "$url" --no-psqlrc --quiet --set ON_ERROR_STOP=1 "$@"
}

run_sql --command "
    COPY (
        SELECT to_timestamp(tick + index / 10 / 1000.0::float8), 1::bigint, 1::bigint, 0::bigint,
            1, 0, false, 'tokenize', md5(int8send(tick * $rate::bigint + index)), ''::bytea,
            repeat('x', CASE WHEN tick <= $full_sized_seconds THEN 670 ELSE 0 END)::bytea, tick, ''
        FROM (SELECT tick, generate_series(0, $rate - 1) AS index
            FROM generate_series(1, $seconds) AS tick) AS positions
    ) TO STDOUT (FORMAT binary)" |
    run_sql --single-transaction \
        --command 'TRUNCATE clonesafe.requests' \
        --command 'ALTER TABLE clonesafe.requests DROP CONSTRAINT requests_pkey' \
        --command 'DROP INDEX clonesafe.requests_retention_tick_committed_at_idx' \
        --command 'COPY clonesafe.requests FROM STDIN (FORMAT binary, FREEZE)'
run_sql >/dev/null <<SQL
SET maintenance_work_mem = '2GB';
SET max_parallel_maintenance_workers = 7;
-- Random insertions leave the pages of a B-tree 69% full.
ALTER TABLE clonesafe.requests ADD PRIMARY KEY (function_name, request_id) WITH (fillfactor = 69);
ALTER INDEX clonesafe.requests_pkey RESET (fillfactor);
CREATE INDEX ON clonesafe.requests (retention_tick, committed_at);
VACUUM (ANALYZE) clonesafe.requests;
UPDATE clonesafe.retention SET period_s = $seconds, expired_tick = 0;
SELECT setval('clonesafe.retention_clock', $seconds + 1);
CHECKPOINT;
SQL
