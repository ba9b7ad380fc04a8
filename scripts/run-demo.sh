#!/usr/bin/env bash
# Starts a disposable replicated cluster, deploys the 2 GiB example, measures resumes and audits every output.
# Usage: run-demo.sh BINARY EXAMPLE_DIRECTORY
set -euo pipefail
clonesafe=$1
example=$2

# The full load is meant for 32 cores; a smaller machine gets its share.
core_count=$(($(nproc) < 32 ? $(nproc) : 32))
burst_size=$((5000 * core_count / 32))
warm_rate=$((1000 * core_count / 32))
# Each host keeps its own copy of both images.
memory_gib=$(awk '/^MemAvailable:/ { print int($2 / 2^20) }' /proc/meminfo)
host_count=$((core_count / 8 < memory_gib / 10 ? core_count / 8 : memory_gib / 10))
((host_count > 0)) || host_count=1

print_step() {
    printf '\n== %s\n' "$1"
}

stop_cluster() {
    local exit_code=$?
    kill "$supervisor_pid" 2>/dev/null || true
    wait "$supervisor_pid" || true
    if ((exit_code != 0)); then
        tail --lines=20 "$data_directory"/*.log "$data_directory"/logs/*.log >&2 || true
    fi
    rm -rf "$data_directory"
}

print_step "Starting a local cluster (database members: 3, hosts: $host_count)"
# Not in /tmp, which can be in memory: commits are timed with a real fsync.
data_directory=$(mktemp --directory /var/tmp/clonesafe-demo.XXXXXX)
export CLONESAFE_CLUSTER=$data_directory/cluster.json
"$clonesafe" up --data-dir "$data_directory" --port 0 --ha --hosts "$host_count" 2>"$data_directory/up.log" &
supervisor_pid=$!
trap stop_cluster EXIT
until [[ -e $CLONESAFE_CLUSTER ]]; do
    kill -0 "$supervisor_pid"
    sleep 0.1
done

print_step "Deploying the example as tokenize, which reuses workers"
"$clonesafe" deploy "$example"

print_step "Deploying it as tokenize-cold, which resumes a new worker for every request"
"$clonesafe" deploy "$example" --name tokenize-cold --max-invocations-per-worker 1

# The writeback of the compiler's output would stall the commits on the same disk.
sync --file-system "$data_directory"

print_step "One request"
"$clonesafe" invoke tokenize-cold --payload \
    '{"pan": "4111111111111111", "expiry": "12/99", "amount_minor": 1250, "currency": "EUR", "merchant_id": "m_1"}'

print_step "200 resumes, one at a time"
"$clonesafe" bench tokenize-cold --sequential 200 --pause 5ms

print_step "$burst_size resumes in one second, over $warm_rate warm requests a second (sized for $core_count cores)"
"$clonesafe" bench tokenize-cold --burst "$burst_size" --background tokenize --background-rate "$warm_rate"

print_step "Auditing every stored output"
"$clonesafe" audit
