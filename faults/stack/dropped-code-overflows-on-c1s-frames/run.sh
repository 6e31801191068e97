#!/bin/sh
# After a revoke, a recursion that has long been hot overflows if a thousand of C1's frames do not fit its stack.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
named='--name case'

# Only C2 leaves out the branch that never runs, whose 400 values take 3 KB of each frame.
cat >Chain.java <<END
public class Chain {
  static volatile long fee;

  static long sum(int levels) {
    if (levels < 0) {
      long $(seq -s, -f 'v%g = fee' 400);
      return $(seq -s+ -f 'v%g' 400);
    }
    return levels == 0 ? 0 : levels + sum(levels - 1);
  }

  static void walk(int levels) {
    try {
      System.out.println(sum(levels));
    } catch (StackOverflowError e) {
      System.out.println(e);
    }
  }

  static boolean lacks(String[] args, String install) throws Exception {
    return args.length > 1 && !java.nio.file.Files.readString(java.nio.file.Path.of(args[1])).contains(install);
  }

  /** Given the log of installs, it waits for shared code before the first walk, and for C1's before the second. */
  public static void main(String[] args) throws Exception {
    int levels = Integer.parseInt(args[0]);
    while (lacks(args, "Chain.sum(")) {
      sum(0);
      Thread.sleep(200);
    }
    for (int i = 0; i < 1_000_000; i++) sum(4 + i % 2);
    walk(levels);
    System.in.read();
    for (int i = 0; i < 900 && lacks(args, "(3) Chain.sum("); i++) {
      sum(4);
      Thread.sleep(10);
    }
    walk(levels);
  }
}
END
compile classes Chain.java
jvm="$jvm -Xss256k -cp classes"
method=Chain.sum
is_revoked() { [ -s got ] && has_code && "$launcher" revoke --expect 1 case >revoked 2>&1; }

# walk LEVELS
walk() {
  plain -Xbatch Chain "$1"
  ! grep -q Error expected || broken "plain java gave $(cat expected)"
  instance_until is_revoked Chain "$1" installs.log
  compare "$1 levels, before and after a revoke"
}
seed Chain 5
walk 5
control "a short chain"
new_service
seed Chain 5
walk 2000
finish
