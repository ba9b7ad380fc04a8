#!/usr/bin/env bash
# Adds the keys of COMMIT_COUNT commits to an idle benchmark database, in sealed epochs of the usual size.
# Each has a random request ID and six unique values, but no response or entry.
set -euo pipefail
if [ $# -ne 2 ]; then
    echo "usage: $0 DATABASE_URL COMMIT_COUNT" >&2
    exit 2
fi
export url=$1 epoch_commit_count=250000
epoch_count=$((($2 + epoch_commit_count - 1) / epoch_commit_count))

run_sql() {
    psql "$url" --no-psqlrc --quiet --no-align --tuples-only --set ON_ERROR_STOP=1 "$@"
}

# Fills the epoch that is $1 before the open one.
fill_epoch() {
    run_sql <<SQL
SET work_mem = '256MB';
SET synchronous_commit = off;
SELECT max(epoch) - $1 AS epoch, max(first_tick) AS tick FROM clonesafe.key_epochs \gset
INSERT INTO clonesafe.epoch_requests
SELECT :epoch, now(), 1, 1, 0, 1, 0, false, 'tokenize', gen_random_uuid()::text COLLATE "C" AS request_id,
    '', '', :tick, '', '', 1
FROM generate_series(1, $epoch_commit_count) ORDER BY request_id;
INSERT INTO clonesafe.epoch_values
SELECT :epoch, gen_random_uuid() AS hash, :tick FROM generate_series(1, 6 * $epoch_commit_count) ORDER BY hash;
SQL
}
run_parallel="seq $epoch_count | xargs --max-procs=$(nproc) -I{} bash -c \"\$definitions; fill_epoch {}\""
definitions=$(declare -f run_sql fill_epoch)
export definitions

# The lock keeps running ledger nodes from sealing an epoch before it is filled.
run_sql >/dev/null <<SQL
SELECT pg_advisory_lock(hashtext('clonesafe.retention'), 0);
SELECT 'CALL clonesafe.rotate_key_epoch()' FROM generate_series(0, $epoch_count) \gexec
\! $run_parallel
VACUUM (FREEZE, ANALYZE) clonesafe.epoch_requests, clonesafe.epoch_values;
DO \$\$
DECLARE
    has_written boolean := true;
BEGIN
    WHILE has_written LOOP
        CALL clonesafe.seal_key_epoch(16384, has_written);
    END LOOP;
    ASSERT (SELECT sum(length(short_hashes)) / 6 >= 7 * $2::bigint FROM clonesafe.filter_pages), 'an epoch was not filled';
END \$\$;
CHECKPOINT;
SQL
