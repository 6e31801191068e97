#!/bin/sh
# Under G1, a service that has run a virtual thread keeps shared code for a loop over floats that is ten times slower than plain java's.
. "$(dirname "$0")/../../lib/common.sh"
cat >Scores.java <<'END'
import java.lang.management.*;
public class Scores {
  static float[] a = new float[1024], b = new float[1024];

  static void blend(float[] a, float[] b) {
    for (int i = 0; i < a.length; i++) b[i] = a[i] * 0.5f + b[i] * 0.25f;
  }

  static void request() {
    for (int i = 0; i < 100; i++) blend(a, b);
  }

  // Prints the CPU nanoseconds of a call in its best second. It stops once they are few enough.
  public static void main(String[] words) throws Exception {
    java.util.Arrays.fill(a, 3f);
    request();
    System.in.read();
    if (words[0].equals("virtual")) Thread.startVirtualThread(() -> {}).join();
    ThreadMXBean clock = ManagementFactory.getThreadMXBean();
    Runnable[] stages = {Scores::request, () -> a[0] = 2, () -> a[1] = 4};
    long best = Long.MAX_VALUE;
    for (int s = Integer.parseInt(words[1]); s > 0 && best > Long.parseLong(words[2]); s--) {
      long start = clock.getCurrentThreadCpuTime(), requests = 0;
      for (; clock.getCurrentThreadCpuTime() - start < 1_000_000_000; requests++) {
        for (Runnable stage : stages) stage.run();
      }
      best = Math.min(best, 10_000_000 / requests);
    }
    System.out.println(best);
  }
}
END
compile classes Scores.java
jvm='-XX:+UseG1GC -Xmx512m -cp classes'
LIMIT=110
seed Scores none 3 0
plain Scores virtual 3 0
usual=$(head -n 1 expected)
enough=$((3 * usual))

is_fast() {
  instance Scores.blend Scores "$1" 40 $enough
  grep -q 'exit 0' got || broken "$(cat got got.err)"
  echo "== threads: $1"
  echo "expected: at most $enough ns, three times plain java's"
  echo "got:      $(head -n 1 got) ns,$(grep handed_over instance.json)"
  [ "$(head -n 1 got)" -le $enough ]
}

is_fast none || broken "the control, with no virtual thread, is slow too"
is_fast virtual
