#!/bin/sh
# A seeder whose JVM gets stuck while the exit waits for the cache never ends, where plain java had long ended.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Quitter.java"
cc -shared -fPIC -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" -o freezer.so "$here/freezer.c" 2>cc.log ||
  broken "$(cat cc.log)"
jvm="$jvm -agentpath:$work/freezer.so -cp classes"

# start WAY: a seeder in the background. The shell that becomes its JVM leaves its id in a file.
start() {
  : >got
  timeout -s KILL 100 sh -c 'echo $$ >pid && exec "$@"' sh "$launcher" java --seed -- $jvm Quitter "$1" \
    </dev/null >got 2>got.err &
  seeder=$!
}

plain Quitter return
start return
wait $seeder
echo "exit $?" >>got
cmp -s expected got || broken "the control failed: $(cat expected got got.err)"
compare "control: a seeder that is not stuck, whose agent is dismissed once"

kill "$node"
wait "$node"
node=''
for way in return throw exit; do
  plain Quitter $way
  start $way
  until grep -q hooked got || ! kill -0 $seeder 2>/dev/null; do sleep 0.1; done
  for _ in $(seq 100); do grep -q dismissed got || sleep 0.1; done
  sleep 3
  python3 "$here/freeze.py" "$(cat pid)" || broken "the seeder was not waiting: $(cat got got.err)"
  wait $seeder
  echo "exit $?" >>got
  compare "a stuck seeder, after $way"
done
finish
