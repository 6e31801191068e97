#!/bin/sh
# With --aot, a child that copies its parent's JVM options runs the old classes of a jar that has been updated.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
cat >Main.java <<'END'
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;

public class Main {
  public static void main(String[] a) throws Exception {
    System.out.println("fee " + Fees.fee());
    if (a.length == 0) return;
    if (a.length > 1) Files.copy(Path.of(a[1]), Path.of("fees.jar"), StandardCopyOption.REPLACE_EXISTING);
    List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), "Main"));
    System.out.println("the child exits with " + new ProcessBuilder(command).inheritIO().start().waitFor());
  }
}
END
compile main -cp v1 Main.java
"$bin/jar" cf main.jar -C main .
cp -p fees1.jar fees.jar
prepare -cp main.jar:fees.jar Main
start 'control: a restart with no update' -cp main.jar:fees.jar Main restart
start 'control: no child, which would write over the log of classes' -cp main.jar:fees.jar Main
end_of_control
used_cache

update() {
  plain -cp main.jar:fees.jar Main restart fees2.jar
  cp -p fees1.jar fees.jar
  "$launcher" java "$@" -- $jvm -cp main.jar:fees.jar Main restart fees2.jar </dev/null >got 2>got.err
  echo "exit $?" >>got
  cp -p fees1.jar fees.jar
}

update
cmp -s expected got || broken "the control differs: $(cat got got.err)"
compare 'control: an update and a restart, without --aot'
update --aot aot
compare 'an update and a restart'
cat got.err >>report
finish
