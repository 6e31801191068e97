#!/bin/sh
# A child that copies its parent's command line from ProcessHandle gets the agent on its boot path, which spoils its archive of classes.
. "$(dirname "$0")/../../lib/common.sh"
cat >Parent.java <<'END'
import java.util.*;

public class Parent {
  public static void main(String[] a) throws Exception {
    if (a[0].equals("worker")) {
      System.out.println("the worker works");
      return;
    }
    ProcessHandle.Info own = ProcessHandle.current().info();
    List<String> words = List.of(own.arguments().get());
    List<String> command = new ArrayList<>(List.of(own.command().get()));
    command.addAll(words.subList(0, words.indexOf("-cp")));
    command.addAll(List.of(a));
    command.addAll(List.of("-cp", "service.jar", "Parent", "worker"));
    System.out.println("the worker exits with " + new ProcessBuilder(command).inheritIO().start().waitFor());
  }
}
END
compile classes Parent.java
"$bin/jar" cf service.jar -C classes .
plain -XX:ArchiveClassesAtExit=worker.jsa -cp service.jar Parent worker
[ -s worker.jsa ] || broken "no archive: $(cat expected expected.err)"

both() {
  plain -cp service.jar Parent "$@"
  "$launcher" java -- $jvm -cp service.jar Parent "$@" </dev/null >got 2>got.err
  echo "exit $?" >>got
}

both -Dworker=1
cmp -s expected got || broken "the control differs: $(cat got got.err)"
compare 'control: a worker with one more property'
both -XX:SharedArchiveFile=worker.jsa
compare 'a worker with an archive of classes'
both -XX:SharedArchiveFile=worker.jsa -Xshare:on
compare 'a worker that insists on its archive'
finish
