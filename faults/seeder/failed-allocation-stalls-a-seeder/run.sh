#!/bin/sh
# An allocation that is too large for the heap meets a seeder's probe, and sleeps for over 10 s before it throws.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
cat >Uploads.java <<'END'
import java.nio.file.*;
public class Uploads {
  static volatile Object body;

  static long sleeps() throws Exception {
    String status = Files.readString(Path.of("/proc/thread-self/status"));
    return Long.parseLong(status.split("\nvoluntary_ctxt_switches:\\s*")[1].split("\n")[0]);
  }

  public static void main(String[] a) throws Exception {
    Thread.sleep(1000 * Integer.parseInt(a[0]));
    long most = 0;
    for (int request = 0; request < 40; request++) {
      long before = sleeps(), startNs = System.nanoTime();
      try {
        body = new byte[1 << 30];
      } catch (OutOfMemoryError e) {
        most = Math.max(most, sleeps() - before);
        System.err.print((System.nanoTime() - startNs) / 1000000 + " ");
      }
      for (int i = 0; i < 2000; i++) body = String.format("%d %s", i, "x");
      Thread.sleep(20);
    }
    System.out.println("the slowest refusal took " + (most < 9000 ? "under" : "over") + " 9,000 sleeps");
  }
}
END
compile classes Uploads.java

serve() {
  timeout 80 "$launcher" java --seed --name case -- $jvm -cp classes Uploads "$1" </dev/null >got 2>got.err
  echo "exit $?" >>got
}

plain -cp classes Uploads 0
serve 10
control "a seeder whose requests come after 10 s"
serve 0
compare "a seeder whose requests come at once, and take these ms: $(cat got.err)"
finish
