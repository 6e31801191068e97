#!/bin/bash
# Follows docs/runbook.md and docs/deploys.md with real nodes and the small runtime on this machine.
# Usage: try-runbook.sh [FIRST_PORT]    It needs curl and python3, and takes about two minutes.
set -euo pipefail

fleetwarm=$(cd "$(dirname "$0")/../../../.." && pwd)/fleetwarm
port=${1:-17400}
work=$(mktemp -d)
cd "$work"
pids=()
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -rf "$work"' EXIT
export FLEETWARM_CACHE=127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))
export FLEETWARM_KEY_FILE=$work/fleet.key

fail() { echo "FAILED: $*" >&2 && exit 1; }
is_ready() { curl -sf -o /dev/null "127.0.0.1:$1/ready"; }
await() {
  for _ in $(seq 300); do
    is_ready "$1" && return
    sleep 0.1
  done
  fail "$1 is not ready"
}
await_nodes() { for i in 0 1 2; do await $((port + i)); done; }
stop() {
  kill "${pids[$1]}"
  wait "${pids[$1]}"
}
lose() {
  kill -9 "${pids[$1]}"
  wait "${pids[$1]}" 2>/dev/null || true
  rm -r "data-$1"
}
restart_in_turn() { for i in 0 1 2; do
  stop $i
  start $i
  await $((port + i))
  "$@"
done; }
json() { python3 -c "import json, sys; it = json.load(sys.stdin); print($1)"; }
entries() { "$fleetwarm" status --json | json 'sum(b["entries"] for b in it["builds"])'; }

start() {
  "$fleetwarm" node --listen "127.0.0.1:$((port + $1))" --peers "$FLEETWARM_CACHE" --data "data-$1" "${@:2}" &
  pids[$1]=$!
}

# Runs an instance of a build, checks its answers, and prints how much it took from the cache.
instance() {
  {
    sleep 1.5
    cat lp/retail.requests
  } |
    "$fleetwarm" replay --stats stats.json -Dshard=10000 -cp "lp/build-$1.jar" \
      --plugin-path lp/plugins "${@:2}" lanternpay.Lanternpay >answers
  [ "$1" != 1 ] || cmp -s answers lp/retail.responses || fail "wrong answers"
  json 'it["installed_from_cache"]' <stats.json
}
warm() { [ "$(instance "$@")" -gt 0 ] || fail "build $1 started cold"; }

"$fleetwarm" lab generate --size small --work lab lp >/dev/null

echo "== deploy"
"$fleetwarm" keygen "$FLEETWARM_KEY_FILE"
for i in 2 0 1; do start $i; done
await_nodes

echo "== seed from a canary"
"$fleetwarm" serve -Dshard=10000 -cp lp/build-1.jar --plugin-path lp/plugins \
  --listen "127.0.0.1:$((port + 3))" lanternpay.Lanternpay &
pids[3]=$!
await $((port + 3))
head -3000 lp/retail.requests | python3 -c "
import http.client, sys
canary = http.client.HTTPConnection('127.0.0.1', $((port + 3)))
for line in sys.stdin:
    canary.request('POST', '/handle', line.rstrip('\n').encode())
    canary.getresponse().read()"
stop 3 || true
"$fleetwarm" status
warm 1

echo "== replace each node in turn"
before=$(entries)
for i in 0 1 2; do
  lose $i
  start $i
  await $((port + i))
done
[ "$(entries)" = "$before" ] || fail "entries were lost"

echo "== rotate the key"
cp "$FLEETWARM_KEY_FILE" old.key
"$fleetwarm" keygen new.key
cat old.key new.key >"$FLEETWARM_KEY_FILE"
restart_in_turn warm 1 --key-file old.key
cat new.key old.key >"$FLEETWARM_KEY_FILE"
restart_in_turn warm 1 --key-file old.key
cat new.key >"$FLEETWARM_KEY_FILE"
restart_in_turn warm 1 --key-file new.key
if "$fleetwarm" status --key-file old.key >/dev/null 2>&1; then fail "the old key still works"; fi

echo "== roll back, retire, and roll back again"
instance 2 >/dev/null
warm 1
"$fleetwarm" retire "$(json 'it["fingerprint"][:16]' <stats.json)"
[ "$(instance 1)" = 0 ] || fail "a retired build started warm"
warm 1
warm 2
"$fleetwarm" retire --unused-for 7d

echo "== recover from a lost majority"
before=$(entries)
lose 0
lose 1
start 0
start 1
sleep 6
if is_ready "$port"; then fail "an empty majority became ready by itself"; fi
for i in 0 1; do
  stop $i
  start $i --accept-loss
done
await_nodes
restart_in_turn true
[ "$(entries)" = "$before" ] || fail "the survivor's entries were lost"
warm 1
echo "Every procedure works as written."
