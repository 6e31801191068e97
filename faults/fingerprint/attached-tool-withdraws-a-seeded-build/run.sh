#!/bin/sh
# An operator attaches a diagnostic agent to a seeder that has passed await, and each later instance is cold.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
named='--name case'
cat >Main.java <<'END'
public class Main {
  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public static void main(String[] a) throws Exception {
    long sum = 0;
    for (int i = 0, n = Integer.parseInt(a[0]); i < n; i++) sum += mix(i) & 1;
    System.out.println("pid " + ProcessHandle.current().pid());
    System.in.read();
  }
}
END
cat >Tool.java <<'END'
public class Tool {
  public static void agentmain(String options) {}

  public static void main(String[] a) throws Exception {
    com.sun.tools.attach.VirtualMachine.attach(a[0]).loadAgent(a[1]);
  }
}
END
compile classes Main.java
compile tool Tool.java
echo 'Agent-Class: Tool' >manifest
"$bin/jar" cfm tool.jar manifest -C tool .
sleep 1
(until [ -e over ] || [ ! -d "$work" ]; do sleep 0.1; done) |
  timeout 200 "$launcher" java --seed --name case --run one --while 'until grep -q pid seeder.out; do sleep 0.2; done' \
    -- $jvm -cp classes Main 30000000 >seeder.out 2>&1 &
seeder=$!
"$launcher" await --name case --run one >awaited 2>&1 || broken "$(cat awaited seeder.out)"

# is_warm TITLE
is_warm() {
  echo "== $1"
  instance Main.mix -cp classes Main 5
  echo "expected: warm 1"
  echo "got:      warm $(statistic warm instance.json) $(cat got.err)"
  [ "$(statistic warm instance.json)" = 1 ]
}

is_warm 'control: await has passed' || broken "the control failed"
"$bin/java" -cp tool Tool "$(sed -n 's/^pid //p' seeder.out)" "$work/tool.jar" || broken "the tool did not attach"
sleep 3
: >over
wait $seeder
is_warm 'a tool was attached to the seeder' || wrong=1
grep '^fleetwarm' seeder.out
exit "$wrong"
