#!/bin/sh
# Fetches or feeds are late in the steps of FaultsIT, which runs beside other jobs and so checks every rule but those two.
work=$(mktemp -d)
trap '[ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
for steps in pause,old_disk,kill_all,ambush_empty twin; do
  "${1:?usage: run.sh FLEETWARM_LAUNCHER}" lab faults --steps $steps --rate 60 --out "$work/out" --work "$work/$steps" || exit
done
