#!/bin/sh
# An instance whose exit waits for the service's hooks must end as plain java does, and write its statistics.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
cat >Till.java <<'END'
public class Till {
  static Object[] held;

  static int price(int x) {
    return x % 3 == 0 ? x * 7 : x + 1;
  }

  public static void main(String[] a) throws Exception {
    Runtime runtime = Runtime.getRuntime();
    boolean halts = a[1].equals("halt"), isFull = a[1].equals("full");
    runtime.addShutdownHook(new Thread(() -> {
      if (isFull) return;
      while (halts && a.length > 2 && new java.io.File(a[2]).length() == 0) Thread.yield();
      System.out.println("the hook has run");
      if (halts) runtime.halt(5);
    }));
    for (int i = Integer.parseInt(a[0]); i > 0; i--) price(i);
    System.in.read();
    if (a[1].equals("virtual")) Thread.startVirtualThread(() -> System.exit(3)).join();
    if (a[1].equals("interrupted")) {
      Thread.currentThread().interrupt();
      System.exit(4);
    }
    try {
      while (isFull) held = new Object[] {held, new byte[1000]};
    } catch (OutOfMemoryError full) {
      // It exits so.
    }
  }
}
END
compile classes Till.java
jvm="$jvm -Xmx32m -cp classes"
seed Till 200000 return
for options in '' --auto-seed; do
  export FLEETWARM_OPTIONS="$options"
  for way in return virtual interrupted halt full; do
    plain Till 20 $way
    rm -f instance.json
    warm Till.price Till 20 $way instance.json
    [ $way = full ] || {
      grep fleetwarm got.err
      grep -qs role instance.json || echo 'no statistics'
    } >>got
    compare "$way, with '$options'"
  done
done
finish
