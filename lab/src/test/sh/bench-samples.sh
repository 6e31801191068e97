#!/bin/sh
# Seeds the three samples, then runs "lab bench java" on all of them at once, each repeat on cores
# of its own. Needs 32 cores, of which the harnesses and nodes get the first eight. Prints a line
# for each figure: the repeats of each kind of start, parted by slashes. The full output is in DIR.
#
# Usage: bench-samples.sh DIR CORES_FOR_A_START REPEATS [OPTION...]
set -eu

fleetwarm=$(cd "$(dirname "$0")/../../../.." && pwd)/fleetwarm
mkdir -p "$1"
cd "$1"
width=$2 repeats=$3
shift 3
# The shop's runs are long, so its AOT-cached and warm starts each follow a plain run of their own.
services='payments:aot,warm documents:aot,warm shop:aot shop:warm'
stride=$((24 / 4 / repeats))
[ "$stride" -ge "$width" ] || {
  echo "bench-samples.sh: $repeats repeats of $width cores do not fit" >&2
  exit 2
}

export FLEETWARM_KEY_FILE="$PWD/fleet.key"
rm -rf nodes ./*.log
taskset -c 0-7 "$fleetwarm" cluster --nodes 3 --port 17300 --data nodes >cluster.log 2>&1 &
cluster=$!
trap 'kill $cluster' EXIT
until grep -q ^ready cluster.log; do
  kill -0 $cluster
  sleep 1
done
set -- lab bench java --cache 127.0.0.1:17300,127.0.0.1:17301,127.0.0.1:17302 "$@"

status=0 running=''
# Once it is stopped, it still sums up the runs that have ended.
trap 'status=1' TERM
finish() {
  for process in $running; do wait "$process" || status=1; done
  running=
}

core=8
for service in $services; do
  four=$core-$((core + 3))
  taskset -c "0-7,$four" "$fleetwarm" "$@" --service "${service%:*}" --starts "${service#*:}" \
    --prepare-only --cores "$four" --seeder-cores "$four" >"$service.log" 2>&1 &
  running="$running $!" core=$((core + 6))
done
finish

core=8
for service in $services; do
  for repeat in $(seq "$repeats"); do
    own=$core-$((core + width - 1))
    taskset -c "0-7,$own" "$fleetwarm" "$@" --service "${service%:*}" --starts "${service#*:}" \
      --no-seed --cores "$own" >"$service-$repeat.log" 2>&1 &
    running="$running $!" core=$((core + stride))
  done
done
finish

for service in $services; do
  echo "$service, $(grep ^seeder: "$service.log")"
  awk '
    BEGIN { split("lost capacity=lost;  by its own=own;first answer=first;requests in=served;" \
      "  % of full=%;C2=C2;peak resident=MB;validation=check ms", rows, ";") }
    /^runs \(/ { table = 1 }
    table && /^$/ { table = 0 }
    table { for (r = 1; r in rows; r++) {
      split(rows[r], row, "=")
      if (index($0, row[1]) != 1) continue
      count = split(substr($0, 31), figures, " ")
      for (i = 1; i <= count; i++) {
        gsub(",", "", figures[i])
        if (figures[i] == "-") continue
        short = figures[i] == "infinite" ? "inf" : sprintf(figures[i] + 0 < 100 ? "%.3g" : "%.0f", figures[i] / (r == 4 ? 1000 : 1))
        all[r, i] = all[r, i] (all[r, i] == "" ? "" : "/") short
      }
    } }
    END { for (r = 1; r in rows; r++) {
      split(rows[r], row, "=")
      print " " row[2] (r == 4 ? " k" : ""), all[r, 1], all[r, 2], all[r, 3]
    } }' "$service"-*.log
done
grep -h 'fleetwarm:\|cut short' ./*.log | grep -v building | sort -u
exit $status
