#!/usr/bin/env bash
# Submits deploy/kubernetes to a real API server, with strict field validation and the Pod Security Standard "restricted".
# Needs etcd, kube-apiserver, kubectl and openssl. It runs in a network namespace of its own, and starts no pod.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ ${1:-} != --isolated ]]; then
  exec unshare --map-root-user --net "$0" --isolated
fi
ip link set lo up
directory=$(mktemp -d)
trap 'kill -KILL $(jobs -p); wait 2>/dev/null; rm -rf "$directory"' EXIT
openssl genrsa -out "$directory/account.key" 2048
echo 'token,admin,1,system:masters' >"$directory/tokens"
etcd --data-dir "$directory/etcd" >"$directory/log" 2>&1 &
kube-apiserver --etcd-servers http://127.0.0.1:2379 --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --endpoint-reconciler-type none \
  --cert-dir "$directory" --token-auth-file "$directory/tokens" --service-cluster-ip-range 10.0.0.0/24 --service-account-issuer https://localhost \
  --service-account-key-file "$directory/account.key" --service-account-signing-key-file "$directory/account.key" >>"$directory/log" 2>&1 &

run_kubectl() {
  kubectl --kubeconfig /dev/null --cache-dir "$directory/cache" --server https://127.0.0.1:6443 \
    --certificate-authority "$directory/apiserver.crt" --token token --warnings-as-errors "$@"
}
until run_kubectl get --raw /readyz >/dev/null 2>&1 && run_kubectl get namespace default >/dev/null 2>&1; do
  if ((SECONDS > 120)); then
    tail -n 20 "$directory/log" >&2
    exit 1
  fi
  sleep 0.5
done
run_kubectl label namespace default pod-security.kubernetes.io/warn=restricted
run_kubectl apply --validate=strict --kustomize deploy/kubernetes
run_kubectl apply --kustomize deploy/kubernetes --selector app.kubernetes.io/component=storage
