#!/bin/sh
# With a full heap, shared code throws past its catch and its finally, and leaves a lock held that plain java releases.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
cat >Ledger.java <<'END'
import java.util.concurrent.locks.ReentrantLock;
public class Ledger {
  static final ReentrantLock LOCK = new ReentrantLock();
  static Object[] last = new Object[1];

  record Size(int used, int spare) {}

  static String add(int used) {
    LOCK.lock();
    try {
      Size size = new Size(used, 1);
      Object[] next = java.util.Arrays.copyOf(last, size.used() + size.spare());
      next[size.used()] = last;
      last = next;
      return "added";
    } catch (OutOfMemoryError e) {
      last = null;
      return "no room";
    } finally {
      LOCK.unlock();
    }
  }

  public static void main(String[] a) throws Exception {
    for (int i = Integer.parseInt(a[0]); i > 0; i--) add(0);
    System.in.read();
    Object answer;
    boolean fills = a[1].equals("full");
    try {
      do answer = add(0);
      while (fills && last != null);
    } catch (OutOfMemoryError e) {
      answer = e;
    }
    last = null;
    System.out.println(answer + ", locked: " + LOCK.isLocked());
  }
}
END
compile classes Ledger.java
jvm="$jvm -Xmx64m -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Ledger::main -cp classes"
seed Ledger 200000 room
plain Ledger 20 room
warm Ledger.add Ledger 20 room
control "a heap with room"
plain -Xbatch Ledger 200000 full
echo "plain java, once hot: $(cat expected)"
plain Ledger 20 full
for try in 1 2 3 4 5; do
  warm Ledger.add Ledger 20 full
  cmp -s expected got || break
done
compare "a full heap, try $try"
finish
