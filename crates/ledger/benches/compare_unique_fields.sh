#!/usr/bin/env bash
# Runs the throughput benchmark on DATABASE_URL once for each variant, and prints a line for each.
#
#   none         No unique field, and an empty table of values
#   sdk, random  The example's three SDK fields, or its other three
#   all          All six
#   unprefixed   All six, without the key prefixes with which SDK values share pages
#   vacuuming    All six, while a vacuum cleans their index
#   on-conflict, merged   All six, with that file of variants/
#   unmerged     Like merged without the merge: the bound for a design that only reads the large index
set -euo pipefail
if [ $# -lt 3 ]; then
    echo "usage: $0 COMMITS_PER_SECOND|max SECONDS VARIANT..." >&2
    exit 2
fi
rate=$1 seconds=$2
sdk_fields='/payment_id /token /nonce'
random_fields='/random /library_random /signature'

run_sql() {
    PGOPTIONS='-c client_min_messages=error' psql "$DATABASE_URL" --no-psqlrc --quiet \
        --set ON_ERROR_STOP=1 --output /dev/null "$@"
}

measure_variant() (
    export UNIQUE_FIELDS="$sdk_fields $random_fields"
    undo_sql=''
    trap 'run_sql --command "$undo_sql;"' EXIT
    case $1 in
    none)
        UNIQUE_FIELDS=''
        run_sql --command 'ALTER TABLE clonesafe.unique_values RENAME TO saved_values;
            ALTER TABLE clonesafe.saved_values SET (autovacuum_enabled = false);
            CREATE TABLE clonesafe.unique_values (LIKE clonesafe.saved_values)'
        undo_sql='DROP TABLE clonesafe.unique_values;
            ALTER TABLE clonesafe.saved_values RESET (autovacuum_enabled);
            ALTER TABLE clonesafe.saved_values RENAME TO unique_values'
        ;;
    sdk) UNIQUE_FIELDS=$sdk_fields ;;
    random) UNIQUE_FIELDS=$random_fields ;;
    all) ;;
    unprefixed) export SDK_SUFFIX=z ;;
    vacuuming)
        run_sql --command "SET vacuum_cost_delay = '2ms'" --command 'SET vacuum_cost_limit = 200' \
            --command 'VACUUM (INDEX_CLEANUP) clonesafe.unique_values' 2>&1 | grep ERROR &
        undo_sql="SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query LIKE 'VACUUM%'"
        ;;
    *)
        run_sql --single-transaction \
            --command 'ALTER FUNCTION clonesafe.insert_unique_values RENAME TO saved_function' \
            --file "$(dirname "$0")/variants/${1#un}.sql"
        undo_sql="DROP FUNCTION clonesafe.insert_unique_values;
            ALTER FUNCTION clonesafe.saved_function RENAME TO insert_unique_values;
            SELECT pg_terminate_backend(pid) FROM pg_stat_activity
            WHERE query LIKE 'CALL clonesafe.merge_values%'"
        ;;&
    merged)
        for first_digit in 0 8; do
            run_sql --command "CALL clonesafe.merge_values(rpad('$first_digit', 32, '0')::uuid)" 2>&1 |
                grep ERROR &
        done
        ;;
    esac
    echo -n "$1: "
    cargo bench --quiet --package clonesafe-ledger --bench throughput -- "$DATABASE_URL" "$rate" 0 "$seconds" |
        sed -nE 's/^lookup and commit: [0-9]+ calls, ([^;]*);.*/\1/p; /commits\/s|^each commit/p' |
        paste --serial --delimiters ';'
)

for variant in "${@:3}"; do
    measure_variant "$variant"
done
