#!/usr/bin/env bash
# Replaces the requests of a benchmark database with those of SECONDS seconds at RATE a second, and
# makes the oldest begin to expire. Only those that a run can reach have a full-sized response.
# Each request has VALUE_COUNT unique values, by default none.
set -euo pipefail
if [ $# -lt 3 ]; then
    echo "usage: $0 DATABASE_URL RATE SECONDS [VALUE_COUNT]" >&2
    exit 2
fi
url=$1 rate=$2 seconds=$3 value_count=${4:-0}
full_sized_seconds=400

run_sql() {
    psql "$url" --no-psqlrc --quiet --set ON_ERROR_STOP=1 "$@"
}

# A quarter of the pages (157 rows each) have expired, so the sweep deletes at the steady state's
# rate. Enough values are dead for a vacuum to write nearly every page of the index.
store_unique_values() {
    run_sql --command "
        COPY (
            SELECT int8send(hashint8extended(index, 1)) || int8send(index),
                CASE WHEN (index - 1) / 157 % 4 = 0 THEN -100 ELSE $seconds END
            FROM (SELECT generate_series(1, $rate::bigint * $seconds * $value_count) AS index) AS positions
        ) TO STDOUT (FORMAT binary)" |
        run_sql --single-transaction \
            --command 'TRUNCATE clonesafe.unique_values' \
            --command 'ALTER TABLE clonesafe.unique_values DROP CONSTRAINT unique_values_pkey' \
            --command 'COPY clonesafe.unique_values FROM STDIN (FORMAT binary, FREEZE)'
    run_sql <<SQL
SET maintenance_work_mem = '2GB';
SET max_parallel_maintenance_workers = 7;
ALTER TABLE clonesafe.unique_values ADD PRIMARY KEY (hash) WITH (fillfactor = 69);
ALTER INDEX clonesafe.unique_values_pkey RESET (fillfactor);
VACUUM (ANALYZE) clonesafe.unique_values;
SELECT format('(%s,0)', pg_relation_size('clonesafe.unique_values') / 8192 * 39 / 40) AS first_id \\gset
DELETE FROM clonesafe.unique_values WHERE ctid > :'first_id';
SQL
}
store_unique_values &
values_pid=$!

run_sql --command "
    COPY (
        SELECT to_timestamp(tick + index / 10 / 1000.0::float8), 1::bigint, 1::bigint, 0::bigint,
            1, 0, false, 'tokenize', md5(int8send(tick * $rate::bigint + index)), ''::bytea,
            repeat('x', CASE WHEN tick <= $full_sized_seconds THEN 670 ELSE 0 END)::bytea, tick, '',
            ''::bytea, 1::bigint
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
SQL
wait "$values_pid"
run_sql --command CHECKPOINT
