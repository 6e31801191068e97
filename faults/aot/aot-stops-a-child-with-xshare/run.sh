#!/bin/sh
# With --aot, a child that copies its parent's JVM options and adds -Xshare or an archive of classes does not start.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
cat >Main.java <<'END'
import java.lang.management.ManagementFactory;
import java.util.*;

public class Main {
  public static void main(String[] a) throws Exception {
    System.out.println("fee " + Fees.fee());
    if (a.length == 0) return;
    List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of(a[0], "-cp", System.getProperty("java.class.path"), "Main"));
    System.out.println("the child exits with " + new ProcessBuilder(command).inheritIO().start().waitFor());
  }
}
END
compile main -cp v1 Main.java
"$bin/jar" cf main.jar -C main .
set -- -cp main.jar:fees1.jar Main
plain -XX:ArchiveClassesAtExit=child.jsa "$@"
[ -s child.jsa ] || broken "no archive: $(cat expected expected.err)"
prepare "$@"
start 'control: a child with one more property' "$@" -Dchild=1
start 'control: no child, which would write over the log of classes' "$@"
end_of_control
used_cache
start 'a child with -Xshare:auto' "$@" -Xshare:auto
start 'a child with an archive of classes' "$@" -XX:SharedArchiveFile=child.jsa
finish
