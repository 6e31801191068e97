#!/bin/sh
# In a heap of just under 32 GB the agent stops, but its objects stay in the service's heap, which has not grown for them.
. "$(dirname "$0")/../../lib/common.sh"
cat >Live.java <<'END'
public class Live {
  public static void main(String[] args) {
    System.gc();
    Runtime runtime = Runtime.getRuntime();
    long kilobytes = (runtime.totalMemory() - runtime.freeMemory()) >> 10;
    System.out.println(kilobytes <= Long.parseLong(args[0]) ? "at most " + args[0] : kilobytes);
  }
}
END
compile classes Live.java
jvm='-XX:+UseSerialGC -Xms32m -Xmx32766m -XX:MarkSweepDeadRatio=0 -XX:TLABSize=4k -XX:-ResizeTLAB -cp classes'
plain Live 0
grep -qx 'exit 0' expected || broken "$(cat expected expected.err)"
most=$(($(head -1 expected) + 32))
plain Live $most
grep -q 'at most' expected || broken "the control, plain java again, has $(cat expected expected.err)"
instance - Live $most
grep -q 'no room for the agent' got.err || broken "the agent did not stop: $(cat got got.err)"
compare "the kilobytes in use after a full collection, with 32 allowed beyond plain java's"
finish
