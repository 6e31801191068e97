#!/bin/sh
# "run --seed" exits with 0 though nothing is saved, if SIGTERM comes just as its program ends.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
cat >Sum.java <<'END'
public class Sum {
  static int next(int sum, int i) { return sum * 31 + i; }

  public static void main(String[] args) {
    int sum = 0;
    for (int i = 0; i < 300_000; i++) sum = next(sum, i);
  }
}
END
guest classes Sum.java
compile debugger "$here/Scheduler.java"
kill "$node"
wait "$node"
node=''
debugged='-agentlib:jdwp=transport=dt_socket,server=y,suspend=y,address=127.0.0.1:0'
echo 'exit 1' >expected

for trigger in none signal; do
  : >out
  FLEETWARM_JAVA_OPTS="$FLEETWARM_JAVA_OPTS $debugged" "$launcher" run --seed -cp classes Sum >out 2>err &
  seeder=$!
  until grep -q 'address: [0-9]' out || ! kill -0 $seeder 2>/dev/null; do sleep 0.1; done
  "$bin/java" -cp debugger Scheduler "$(sed -n 's/.*address: //p' out)" $seeder $trigger 2>debugger.err &
  debugger=$!
  wait $seeder
  echo "exit $?" >got
  wait $debugger
  grep -q 'seeding failed' err || broken "$(cat out err debugger.err)"
  compare "with a dead cache, and as its program ends: $trigger"
  [ "$wrong$trigger" != 1none ] || broken "the control failed: $(cat report)"
done
finish
