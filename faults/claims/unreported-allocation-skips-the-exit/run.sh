#!/bin/sh
# An instance runs out of heap in shared code, and lives on in spite of -XX:+ExitOnOutOfMemoryError.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
cat >Leak.java <<'END'
import java.util.Arrays;
public class Leak {
  static Object[] last = new Object[3];

  record Size(int used, int spare) {}

  static void remember(int used) {
    Size size = new Size(used, 2);
    Object[] next = Arrays.copyOf(last, size.used() + size.spare());
    next[size.used()] = last;
    last = next;
  }

  public static void main(String[] a) throws Exception {
    for (int i = Integer.parseInt(a[0]); i > 0; i--) remember(1);
    System.in.read();
    try {
      while (a[1].equals("small")) remember(1);
      if (a[1].equals("large")) remember(1 << 28);
    } catch (OutOfMemoryError e) {
      last = null;
      System.out.println("it lives on after " + e);
    }
  }
}
END
compile classes Leak.java
jvm="$jvm -Xmx64m -XX:+ExitOnOutOfMemoryError -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Leak::main -cp classes"
seed Leak 200000 none
plain Leak 20 large
warm Leak.remember Leak 20 large
control "one large copy, which leaves room for small objects"
plain Leak 20 small
# The agent's own thread may be the first to report the full heap.
for try in 1 2 3 4 5; do
  warm Leak.remember Leak 20 small
  cmp -s expected got || break
done
compare "small copies fill the heap, try $try"
finish
