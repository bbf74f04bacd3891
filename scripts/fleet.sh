#!/usr/bin/env bash
# Runs the dispatch workload on separate machines. Each has this repository, with bin/ from `prepare`. See docs/fleet.md.
#
#   fleet.sh prepare HOST...                     builds bin/, with certificates for the hosts and the secrets of one cluster
#   fleet.sh storage HOST [FLAG...]              starts a storage node in the background, on the machine HOST
#   fleet.sh init                                creates the cluster
#   fleet.sh server HOST [FLAG...]               starts a server in the background
#   fleet.sh generator HOST                      starts a worker in the background, for the next run
#   fleet.sh run WORKER_COUNT COMMAND [FLAG...]  runs readset-bench COMMAND on COORDINATOR_HOST, and writes report.json
#   fleet.sh signal SIGNAL ROLE HOST             sends a signal to that process, and prints the time in Unix milliseconds
#
# STORAGE_HOSTS and SERVER_HOSTS list the machines, separated by spaces. Logs and samples go to OUTPUT_DIRECTORY, and stores to
# DATA_DIRECTORY. NETWORK_PROCESS may name a process that carries the packets, such as a tunnel, and NETWORK_DEVICE their interface.
set -euo pipefail
cd "$(dirname "$0")/.."
state_directory=$PWD/bin/fleet
command=${1:?see the start of this script for its usage}
shift

if [ "$command" = prepare ]; then
  make build
  rm -rf "$state_directory" && mkdir -m 700 "$state_directory"
  bin/readset certs create "$state_directory/certs" "$@"
  for name in admin-token jwt-secret; do head -c 32 /dev/urandom | base64 >"$state_directory/$name"; done
  exit
fi

READSET_ADMIN_TOKEN=$(cat "$state_directory/admin-token")
READSET_JWT_SECRET=$(cat "$state_directory/jwt-secret")
export READSET_ADMIN_TOKEN READSET_JWT_SECRET SSL_CERT_FILE=$state_directory/certs/ca.crt
mkdir -p "${OUTPUT_DIRECTORY:?}"
ulimit -n "$(ulimit -Hn)"

# format_hosts FORMAT HOST... prints a list that is separated by commas.
format_hosts() {
  local list
  # shellcheck disable=SC2059
  list=$(printf "$1," "${@:2}")
  echo "${list%,}"
}

# start_process ROLE HOST SAMPLE_INTERVAL METRICS_URL ARGUMENT... starts readset-bench and its sampler.
start_process() {
  local prefix=$OUTPUT_DIRECTORY/$1.$2
  [ ! -e "$prefix.sampler.pid" ] || kill "$(cat "$prefix.sampler.pid")" 2>/dev/null || true
  bin/readset-bench "${@:5}" >>"$prefix.log" 2>&1 </dev/null &
  echo $! >"$prefix.pid"
  bin/readset-bench sample --pid $! --interval "$3" --url "$4" --network-process "${NETWORK_PROCESS:-}" --network-device "${NETWORK_DEVICE:-}" \
    --probe "$(format_hosts %s:7402 "${storage_hosts[@]}")" >>"$prefix.jsonl" 2>>"$prefix.log" </dev/null &
  echo $! >"$prefix.sampler.pid"
}

read -ra storage_hosts <<<"${STORAGE_HOSTS:?}"
join=$(format_hosts %s:7400 "${storage_hosts[@]:0:3}")
node=readset-with-go-functions
[ "${FUNCTIONS:-go}" = go ] || node=readset

case $command in
storage)
  start_process storage "$1" 1s "https://$1:7401" $node storage --listen "${LISTEN_HOST:-$1}:7400" --advertise "$1:7400" --http-listen "${LISTEN_HOST:-$1}:7401" \
    --join "$join" --certs-dir "$state_directory/certs/$1" --data-dir "${DATA_DIRECTORY:?}/$1" "${@:2}"
  ;;
init)
  bin/readset cluster init --join "$join" --certs-dir "$state_directory/certs"
  ;;
server)
  start_process server "$1" 250ms "http://$1:7411" $node server --listen "${LISTEN_HOST:-$1}:7411" --join "$join" --certs-dir "$state_directory/certs/$1" "${@:2}"
  ;;
generator)
  start_process generator "$1" 1s "" worker --coordinator "${COORDINATOR_HOST:?}:7500"
  ;;
run)
  read -ra server_hosts <<<"${SERVER_HOSTS:?}"
  bin/readset-bench "${@:2}" --json --urls "$(format_hosts http://%s:7411 "${server_hosts[@]}")" --storage-urls "$(format_hosts https://%s:7401 "${storage_hosts[@]}")" \
    --join "$join" --certs-dir "$state_directory/certs" --workers "$1" --listen-for-workers "${LISTEN_HOST:-${COORDINATOR_HOST:?}}:7500" \
    >"$OUTPUT_DIRECTORY/report.json" 2>"$OUTPUT_DIRECTORY/run.log"
  ;;
signal)
  kill "-$1" "$(cat "$OUTPUT_DIRECTORY/$2.$3.pid")"
  date +%s%3N
  ;;
*)
  echo "unknown command $command; see the start of $0" >&2
  exit 2
  ;;
esac
