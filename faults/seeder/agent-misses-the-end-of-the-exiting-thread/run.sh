#!/bin/sh
# In a seeder, a native agent never hears of the end of the thread that calls System.exit, so its report on that thread is lost.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Job.java"
cc -shared -fPIC -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" -o tally.so "$here/tally.c" 2>cc.log ||
  broken "$(cat cc.log)"
jvm="$jvm -agentpath:$work/tally.so -cp classes"

for way in return exit; do
  plain Job $way
  grep -q 'report on main' expected || broken "plain java has no report: $(cat expected expected.err)"
  "$launcher" java --seed -- $jvm Job $way </dev/null >got 2>got.err
  echo "exit $?" >>got
  [ $way = exit ] || cmp -s expected got || broken "the control failed: $(cat expected got got.err)"
  compare "main ends by $way"
done
finish
