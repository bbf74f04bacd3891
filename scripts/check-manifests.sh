#!/usr/bin/env bash
# Submits deploy/kubernetes to a real API server, with strict field validation and the Pod Security Standard "restricted".
# Needs etcd, kube-apiserver, kubectl and openssl. It listens on a random loopback address, and starts no pod.
set -euo pipefail
cd "$(dirname "$0")/.."

address=127.$((RANDOM % 250 + 1)).$((RANDOM % 250 + 1)).1
directory=$(mktemp -d)
trap 'kill -KILL $(jobs -p); wait 2>/dev/null; rm -rf "$directory"' EXIT
openssl genrsa -out "$directory/account.key" 2048
echo 'token,admin,1,system:masters' >"$directory/tokens"
etcd --data-dir "$directory/etcd" --listen-client-urls "http://$address:27379" --advertise-client-urls "http://$address:27379" \
  --listen-peer-urls "http://$address:27380" >"$directory/log" 2>&1 &
kube-apiserver --etcd-servers "http://$address:27379" --bind-address "$address" --secure-port 27443 --advertise-address "$address" --endpoint-reconciler-type none \
  --cert-dir "$directory" --token-auth-file "$directory/tokens" --service-cluster-ip-range 10.0.0.0/24 --service-account-issuer https://localhost \
  --service-account-key-file "$directory/account.key" --service-account-signing-key-file "$directory/account.key" >>"$directory/log" 2>&1 &

run_kubectl() {
  kubectl --kubeconfig /dev/null --cache-dir "$directory/cache" --server "https://$address:27443" \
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
