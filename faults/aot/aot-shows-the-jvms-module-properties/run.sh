#!/bin/sh
# With --aot and --add-opens, the service has system properties that plain java removes, and a child that gets them prints a warning.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
cat >Main.java <<'END'
import java.util.*;
public class Main {
  public static void main(String[] a) throws Exception {
    if (a.length > 0) return;
    List<String> child = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
    new TreeMap<>(System.getProperties()).forEach((name, value) -> {
      if (name.toString().startsWith("jdk.")) child.add("-D" + name + "=" + value);
    });
    System.out.println(child.subList(1, child.size()));
    child.addAll(List.of("-jar", "app.jar", "child"));
    byte[] said = new ProcessBuilder(child).redirectErrorStream(true).start().getInputStream().readAllBytes();
    System.out.println("the child said: " + new String(said).strip());
  }
}
END
compile classes Main.java
"$bin/jar" cfe app.jar Main -C classes .
prepare -jar app.jar
start "control: no --add-opens" -jar app.jar
used_cache
end_of_control
set -- --add-opens=java.base/java.lang=ALL-UNNAMED -jar app.jar
rm -r aot
start "control: no AOT cache" "$@"
[ "$wrong" = 0 ] || broken "$(cat report)"
prepare "$@"
start "both" "$@"
finish
