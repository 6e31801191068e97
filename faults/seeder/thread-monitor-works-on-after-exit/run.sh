#!/bin/sh
# A seeder's daemons that call ThreadMXBean.dumpAllThreads work on for seconds after System.exit, which plain java's never do.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Job.java"
plain -cp classes Job dump 4
printf 'done\nexit 0\n' | cmp -s - expected || broken "plain java differs: $(cat expected expected.err)"

# seeder WORK
seeder() {
  timeout -s KILL 170 "$launcher" java --seed --name case -- $jvm -cp classes Job "$1" 4 </dev/null >got 2>got.err
  echo "exit $?" >>got
}
seeder spin
cmp -s expected got || broken "the control failed: $(cat got got.err)"
compare "control: the daemons read no stacks"
for attempt in 1 2 3 4; do
  seeder dump
  cmp -s expected got || break
done
compare "they read all stacks, attempt $attempt: $(tail -n 1 got.err)"
finish
