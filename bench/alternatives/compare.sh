#!/usr/bin/env bash
# Measures readset and both alternatives in turn, and prints one line for each run.
#
#   bench/alternatives/compare.sh [RUN...]
#   bench/alternatives/compare.sh curve --server-cpus 0-7 [FLAG...] [SYSTEM...]
#
# A RUN is a system (readset, postgresql or etcd) and its flags, such as "postgresql --scale 0.05".
# The default is each system at the scales 0.01 and 0.05. PostgreSQL's programs and jq must be in PATH.
# The second form builds the programs for `alternatives curve`, and runs that.
set -euo pipefail
cd "$(dirname "$0")/../.."

export CGO_ENABLED=0 PATH="$PWD/bin:$PATH"
go build -o bin/ ./cmd/readset-bench
go build -C bench/alternatives -o ../../bin/alternatives .
go build -C bench/alternatives -o ../../bin/etcd go.etcd.io/etcd/server/v3

[[ ${1-} != curve ]] || exec alternatives "$@"
(($#)) || set -- {readset,postgresql,etcd}" --scale 0.01" {readset,postgresql,etcd}" --scale 0.05"
log=$(mktemp)
trap 'rm "$log"' EXIT
status=0
for run in "$@"; do
  read -ra words <<<"$run"
  command=(alternatives "${words[@]}")
  [[ ${words[0]} != readset ]] || command=(readset-bench dispatch "${words[@]:1}")
  "${command[@]}" --json 2>"$log" | jq -r --arg run "$run" '"\($run): claim to board \(.claimToBoard.p50Ms)/\(.claimToBoard.p99Ms) ms, "
    + "any delivery \(.delivery.p50Ms)/\(.delivery.p99Ms) ms, \(.storageCpuCores)+\(.subscriptionServerCpuCores) cores, "
    + "\(.subscriptionsPerCore | round) subscriptions/core, \(.violationCount) violations \(.violations // {} | keys | join(", "))"' || {
    status=1
    echo "$run: $(tail -n 1 "$log")"
  }
done
exit $status
