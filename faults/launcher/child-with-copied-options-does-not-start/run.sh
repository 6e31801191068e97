#!/bin/sh
# A child that copies its parent's JVM options gets the agent unchecked, and does not start if it runs a module, has its own system class loader or writes an archive.
. "$(dirname "$0")/../../lib/common.sh"
mkdir -p source/work
echo 'module work {}' >source/module-info.java
cat >source/work/Worker.java <<'END'
package work;

public class Worker extends ClassLoader {
  public Worker(ClassLoader parent) {
    super(parent);
  }

  public static void main(String[] a) {
    System.out.println("the worker works");
  }
}
END
cat >Parent.java <<'END'
import java.lang.management.ManagementFactory;
import java.util.*;

public class Parent {
  public static void main(String[] a) throws Exception {
    List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.add("-Xlog:disable");
    command.addAll(List.of(a));
    System.out.println("the worker exits with " + new ProcessBuilder(command).inheritIO().start().waitFor());
  }
}
END
compile worker source/module-info.java source/work/Worker.java
compile parent Parent.java
"$bin/jar" cf worker.jar -C worker .

both() {
  plain -cp parent Parent "$@"
  "$launcher" java -- $jvm -cp parent Parent "$@" </dev/null >got 2>got.err
  echo "exit $?" >>got
}

both -cp worker.jar work.Worker
cmp -s expected got || broken "the control differs: $(cat got got.err)"
compare 'control: a worker on the class path'
both -p worker.jar -m work/work.Worker
compare 'a worker that is a module'
both -Djava.system.class.loader=work.Worker -cp worker.jar work.Worker
compare 'a worker with its own system class loader'
both -XX:ArchiveClassesAtExit=worker.jsa -cp worker.jar work.Worker
compare 'a worker that writes an archive of classes'
finish
