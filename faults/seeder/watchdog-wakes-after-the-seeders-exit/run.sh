#!/bin/sh
# After main, a seeder lets a watchdog that reads stacks go on alone, so it reports a stalled worker, which it never does under plain java.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Job.java"
plain -cp classes Job dump
printf 'done\nexit 0\n' | cmp -s - expected || broken "plain java differs: $(cat expected expected.err)"

# seeder WORK
seeder() {
  timeout -s KILL 170 "$launcher" java --seed --name case -- $jvm -cp classes Job "$1" </dev/null >got 2>got.err
  echo "exit $?" >>got
}
seeder spin
cmp -s expected got || broken "the control failed: $(cat got got.err)"
compare "control: the watchdog reads no stacks"
for attempt in 1 2 3 4 5 6; do
  seeder dump
  cmp -s expected got || break
done
compare "it reads all stacks, attempt $attempt"
finish
