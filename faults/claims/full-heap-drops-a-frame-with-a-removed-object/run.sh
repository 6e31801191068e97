#!/bin/sh
# With a full heap, shared code throws past a catch and a finally that need an object which C2 has removed.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
cat >Ledger.java <<'END'
import java.util.concurrent.locks.ReentrantLock;
public class Ledger {
  static final ReentrantLock LOCK = new ReentrantLock();
  static Object last;
  static int total;

  record Size(int used, int spare) {}

  static String add(int used) {
    Size size = new Size(used, 1);
    LOCK.lock();
    try {
      last = new Object[] {last, null, null, null, null, null, null, null};
      return "added";
    } catch (OutOfMemoryError e) {
      last = null;
      return "no room";
    } finally {
      total += size.spare();
      LOCK.unlock();
    }
  }

  static void fill() {
    try {
      while (true) last = new Object[] {last};
    } catch (OutOfMemoryError isFull) {
      // That was the aim.
    }
  }

  public static void main(String[] a) throws Exception {
    String known = "no room"; // JDK 21 compiles a handler that has never run, so the entry waits for this text.
    for (int i = Integer.parseInt(a[0]); i > 0; i--) add(0);
    System.in.read();
    try {
      for (int i = 0; i < 50 && last != null; i++) {
        if (a[1].equals("full")) fill();
        add(0);
      }
    } catch (OutOfMemoryError beforeTheLock) {
      last = null;
    }
    System.out.println("locked: " + LOCK.isLocked());
  }
}
END
compile classes Ledger.java
jvm="$jvm -Xmx64m -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Ledger::main -cp classes"
seed Ledger 200000 room
plain Ledger 20 room
warm Ledger.add Ledger 20 room
control "a heap with room"
plain Ledger 20 full
for try in 1 2 3; do
  warm Ledger.add Ledger 20 full
  cmp -s expected got || break
done
compare "a full heap, try $try"
finish
