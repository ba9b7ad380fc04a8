#!/usr/bin/env bash
# Runs the history checker on one cluster for each seed, and prints the totals.
# A cluster needs about two cores and 6 GiB of memory, and 16 GiB at the peak rate.
set -euo pipefail
cd "$(dirname "$0")/.."

first_seed=${FIRST_SEED:-1}
cluster_count=${CLUSTER_COUNT:-$((($(nproc) + 3) / 4))}
output_directory=${OUTPUT_DIRECTORY:-target/history}

cargo build --release --locked --package clonesafe --package clonesafe-history
mkdir -p "$output_directory"
rm -f "$output_directory"/seed-*.txt

list_runs() {
    for seed in $(seq $((first_seed + 1)) $((first_seed + 14))); do
        echo "$seed --fault-count 36 --command-count 9 --warm-rate 3000 --cold-rate 100" \
            "--sql-rate 40 --sql-invocation-limit $((seed % 2 ? 10 : 1000000))" \
            "--zone-fault-count $((seed % 3 ? 0 : 6)) --message-rate 30"
    done
    echo "$first_seed --fault-count 14 --command-count 4 --warm-rate 5000 --cold-rate 500 --sql-rate 40"
}

run_cluster() {
    local report=$output_directory/seed-$1
    if target/release/clonesafe-history run "$report" --seed "$@" &>"$report.txt"; then
        echo "Seed $1: $(tail -n 1 "$report.txt")"
    else
        echo "Seed $1 failed; see $report.txt"
        return 1
    fi
}

export output_directory
export -f run_cluster
list_runs | xargs -L 1 -P "$cluster_count" bash -c 'run_cluster "$@"' bash
awk '/^Passed with/ { faults += $3; operations += $5; requests += $8 }
    END { print "No violation in", faults, "faults,", operations, "operations and", requests, "requests." }' \
    "$output_directory"/seed-*.txt
