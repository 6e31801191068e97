#!/bin/sh
# A hot recursion with no shared code overflows on C1's frames while an instance keeps it from C2.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"

# Only C2 leaves out the branch that never runs, whose 400 values take 3 KB of each frame.
cat >Chain.java <<END
public class Chain {
  static volatile long fee;

  static class Audit {
    static long lines = Long.getLong("lines", 0);
  }

  static long sum(int levels, boolean isAudited) {
    if (levels < 0) {
      long $(seq -s, -f 'v%g = fee' 400);
      return $(seq -s+ -f 'v%g' 400);
    }
    if (isAudited) Audit.lines++;
    return levels == 0 ? 0 : levels + sum(levels - 1, isAudited);
  }

  $(seq -f 'static int step%g(int x) { return x * 31 + 7; }' 30)

  /** The seeder's code needs a class that no instance loads. With a third argument, it waits for C1. */
  public static void main(String[] args) throws Exception {
    boolean seeds = args[0].equals("seed");
    for (int i = 0; i < (seeds ? 300_000 : 20); i++) {
      sum(1, seeds);
      $(seq -f 'step%g(i);' 30)
    }
    System.in.read();
    for (int i = 0; i < 300; i++) {
      for (int j = 0; j < 40; j++) sum(4 + j % 2, seeds);
      Thread.sleep(1);
    }
    java.nio.file.Path installs = java.nio.file.Path.of("installs.log");
    while (args.length > 2 && !java.nio.file.Files.readString(installs).contains("Chain.sum(")) Thread.sleep(10);
    try {
      System.out.println(sum(Integer.parseInt(args[1]), seeds));
    } catch (StackOverflowError e) {
      System.out.println(e);
    }
  }
}
END
compile classes Chain.java
jvm="$jvm -Xss512k -cp classes"
seed Chain seed 5
for levels in 5 4000; do
  plain -Xbatch Chain serve $levels
  ! grep -q Error expected || broken "plain java gave $(cat expected)"
  warm Chain.step30 Chain serve $levels waits
  compare "$levels levels, after 66,000 calls"
done
finish
