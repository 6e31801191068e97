#!/bin/bash
# Runs the load and the check of 'lab faults' against nodes that each have a network stack and a
# small disk of their own, while links are cut and disks fill up. Needs Linux, root and iproute2.
# All of it happens in private namespaces, which end with the script.
#
# Usage: cut-networks.sh LAUNCHER NODES OUT_DIR [OPTIONS OF 'lab faults record']
set -euo pipefail

if [ $$ != 1 ]; then
  exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
fi

launcher=$1 count=$2 out=$3
shift 3
export FLEETWARM_KEY_FILE=$out/fleet.key
load=$count # The load's machine comes after the nodes.
all=$(seq 0 $((count - 1)))
few=$(seq 0 $((count / 2 - 1)))
most=$(seq $((count / 2)) $((count - 1)))
peers=$(for node in $all; do echo "192.0.2.1$node:7400"; done | paste -sd,)
declare -a pids

now() { date +%s%6N; }

connect() {
  ip netns add "m$1"
  ip link add "port$1" type veth peer name wire netns "m$1"
  ip link set "port$1" master switch up
  ip -n "m$1" address add "192.0.2.1$1/24" dev wire
  ip -n "m$1" link set wire up
  ip -n "m$1" link set lo up
}

start_if_dead() {
  if ! kill -0 "${pids[$1]-}" 2>/dev/null; then
    ip netns exec "m$1" "$launcher" node --listen "192.0.2.1$1:7400" --peers "$peers" \
      --data "/run/disk$1" >>"$out/node-$1.log" 2>&1 &
    pids[$1]=$!
  fi
}

# What the machines in $1 send to those in $2 goes to a hardware address that nobody has.
drop() {
  for from in $1; do for to in $2; do
    ip -n "m$from" neighbour replace "192.0.2.1$to" lladdr 02:00:00:00:00:01 dev wire nud permanent
  done; done
}

cut() {
  drop "$1" "$2"
  drop "$2" "$1"
}

heal() {
  for machine in $all $load; do ip -n "m$machine" neighbour flush dev wire nud permanent; done
}

fill() {
  for node in $few; do
    cat /dev/zero >"/run/disk$node/filler" 2>/dev/null || true
  done
}

repair() {
  heal
  for node in $all; do
    rm -f "/run/disk$node/filler"
    start_if_dead "$node"
  done
}

# step NAME COMMAND...: a fault that leaves a majority, and so excuses nothing.
step() {
  echo "  $1"
  "${@:2}"
  sleep 7
  repair
  sleep 7
}

# outage NAME COMMAND...: a fault that leaves none. The check is told of it.
outage() {
  echo "  $1"
  local start end
  start=$(now)
  "${@:2}"
  sleep 7
  repair
  end=$(now)
  printf 'Fault {"startUs":%s,"struckUs":%s,"endUs":%s,"what":"%s","nodes":[%s]}\n' \
    "$start" "$end" "$end" "$1" "$(echo "$all" | paste -sd,)" >>"$out/outages.record"
  sleep 7
}

mkdir -p "$out"
: >"$out/outages.record"
[ -e "$FLEETWARM_KEY_FILE" ] || "$launcher" keygen "$FLEETWARM_KEY_FILE" >/dev/null
mount -t tmpfs none /run
ip link set lo up
ip link add switch up type bridge
for machine in $all $load; do connect "$machine"; done
for node in $all; do
  mkdir "/run/disk$node"
  mount -t tmpfs -o size=896m none "/run/disk$node"
  start_if_dead "$node"
done
for node in $all; do
  ip netns exec "m$load" curl --silent --fail --retry 60 --retry-delay 1 --retry-all-errors \
    --noproxy '*' --output /dev/null "192.0.2.1$node:7400/ready"
done

exec 3< <(ip netns exec "m$load" "$launcher" lab faults record --cache "$peers" --seconds 140 \
  "$@" "$out/run.record")
read -r _ <&3
sleep 5
step "a minority is cut off from everyone" cut "$few" "$most $load"
step "a minority is cut off from its peers only" cut "$few" "$most"
step "a minority cannot be heard by its peers" drop "$few" "$most"
step "a minority hears nobody" drop "$most $load" "$few"
step "a minority is cut off from the clients only" cut "$few" "$load"
step "one link between two nodes is cut" cut 0 $((count - 1))
step "the disks of a minority are full" fill
outage "no node reaches another" drop "$all" "$all"
outage "the clients reach no node" cut "$all" "$load"
cat <&3
"$launcher" lab faults check "$out/run.record" "$out/outages.record"
