#!/bin/sh
# With --aot, a package on the module path loses its annotations and its seal, and gains its manifest's version.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
mkdir pay
echo 'module pay {}' >pay/module-info.java
echo '@Schema("urn:payments") package pay;' >pay/package-info.java
cat >pay/Schema.java <<'END'
package pay;
import java.lang.annotation.*;
@Retention(RetentionPolicy.RUNTIME) public @interface Schema { String value(); }
END
cat >pay/Main.java <<'END'
package pay;
public class Main {
  public static void main(String[] a) {
    Package own = Main.class.getPackage();
    System.out.println("annotation " + own.getAnnotation(Schema.class));
    System.out.println("sealed " + own.isSealed() + ", version " + own.getImplementationVersion());
  }
}
END
compile classes pay/*.java
echo 'Implementation-Version: 1.4' >manifest
"$bin/jar" cfm pay.jar manifest -C classes .
start "control: the module path, no AOT cache" -p pay.jar -m pay/pay.Main
prepare -cp pay.jar pay.Main
start "control: the class path" -cp pay.jar pay.Main
used_cache
end_of_control
prepare -p pay.jar -m pay/pay.Main
start "the module path" -p pay.jar -m pay/pay.Main
used_cache_for_the_jdk
finish
