#!/bin/sh
# If the service starts a child JVM with its own options, prepare --aot keeps the child's cache and succeeds.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
cat >Main.java <<'END'
import java.lang.management.ManagementFactory;
import java.util.*;

public class Main {
  public static void main(String[] a) throws Exception {
    if (a[0].equals("child")) return;
    System.out.println("fee " + Fees.fee());
    if (a[0].equals("alone")) return;
    List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", "main.jar", "Main", "child"));
    new ProcessBuilder(command).inheritIO().start().waitFor();
  }
}
END
compile main -cp v1 Main.java
"$bin/jar" cf main.jar -C main .

is_cached() {
  prepare -cp main.jar:fees1.jar Main "$1"
  start "prepared as $1" -cp main.jar:fees1.jar Main alone
  grep -q 'Fees source: shared objects file' loads.log
}
is_cached alone || broken "the control failed: $(cat prepare.log got.err)"
is_cached parent || { wrong=1 && echo "the service's class is not in the cache: $(cat prepare.log)"; }
[ "$(echo aot/*)" = 'aot/fleetwarm.aot aot/fleetwarm.key' ] || { wrong=1 && ls aot; }
finish
