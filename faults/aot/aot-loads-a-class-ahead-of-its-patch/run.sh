#!/bin/sh
# With --aot, findLoadedClass loads the jar's class, so a class that the service patches without an agent runs unpatched.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
cat >Main.java <<'END'
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;

public class Main {
  public static void main(String[] a) throws Throwable {
    if (a.length > 0) {
      ClassLoader loader = Main.class.getClassLoader();
      var lock = ClassLoader.class.getDeclaredMethod("getClassLoadingLock", String.class);
      var find = ClassLoader.class.getDeclaredMethod("findLoadedClass", String.class);
      lock.setAccessible(true);
      find.setAccessible(true);
      synchronized (lock.invoke(loader, "Fees")) {
        Object found = a[0].equals("reflection")
            ? find.invoke(loader, "Fees")
            : MethodHandles.lookup().unreflect(find).invoke(loader, "Fees");
        System.out.println("found " + found);
        if (found == null) {
          MethodHandles.lookup().defineClass(Files.readAllBytes(Path.of("v2/Fees.class")));
        }
      }
    }
    System.out.println("fee " + Fees.fee() + ", tax " + Tax.tax());
  }
}

class Tax {
  static int tax() { return 7; }
}
END
echo "public class Fees { public static int fee() { return 1; } }" >Fees.java
compile patching Main.java Fees.java
echo 'Add-Opens: java.base/java.lang' >manifest
"$bin/jar" cfem patching.jar Main manifest -C patching .
prepare -jar patching.jar

from_the_cache() {
  grep -qF " $1 source: shared objects file" loads.log || broken "$1 did not come from the cache: $(cat got.err)"
}
start "control: no patch" -jar patching.jar
from_the_cache Fees
end_of_control
for way in reflection handle; do
  start "it asks by $way, and then patches" -jar patching.jar $way
  grep -q 'fee 2' expected || broken "plain java took no patch"
  used_cache
  from_the_cache Tax
done
finish
