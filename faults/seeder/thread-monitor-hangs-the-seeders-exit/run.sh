#!/bin/sh
# A seeder never exits, and ignores SIGTERM, if a daemon thread is in ThreadMXBean.getThreadInfo when main returns.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Job.java"

# ends_within TENTHS
ends_within() {
  waited=0
  while kill -0 "$pid" 2>/dev/null; do
    [ $((waited += 1)) -le "$1" ] || return 1
    sleep 0.1
  done
}

# The statistics are the last of a seeder's work, so only the JVM's own exit is timed.
attempt() {
  rm -f seeder.json
  "$launcher" java --seed --name case --stats seeder.json -- $jvm -cp classes Job "$1" </dev/null >got 2>got.err &
  pid=$!
  for _ in $(seq 150); do
    if [ -s seeder.json ] || ends_within 10; then break; fi
  done
  if ! ends_within 150; then
    echo "still runs 15 s after its work is done" >>got
    kill "$pid"
    ends_within 50 || { echo "and 5 s after SIGTERM" >>got && kill -KILL "$pid"; }
  fi
  wait "$pid" 2>/dev/null
  echo "exit $?" >>got
}

for _ in 1 2 3; do
  plain -cp classes Job go-on
  grep -q '^exit 0' expected || broken "plain java fails: $(cat expected expected.err)"
done
attempt stop
cmp -s expected got || broken "the control failed: $(cat got got.err)"
compare "control: the monitor ends first"
for _ in 1 2 3 4 5 6 7 8; do
  attempt go-on
  cmp -s expected got || break
done
compare "the monitor still runs when main returns"
finish
