#!/bin/sh
# With --aot and a module path through a link, a class names the link's target as its source, and the service misses the settings beside its jar.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
mkdir pay store app
echo 'module pay {}' >pay/module-info.java
cat >pay/Main.java <<'END'
package pay;
import java.nio.file.*;
public class Main {
  public static void main(String[] a) throws Exception {
    Path jar = Path.of(Main.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    Path fee = jar.resolveSibling("fee");
    System.out.println("in " + jar.getParent().getFileName() + ", fee " + (Files.exists(fee) ? Files.readString(fee).strip() : "0"));
  }
}
END
compile classes pay/*.java
"$bin/jar" cf store/pay.jar -C classes .
echo 3 >app/fee
set -- -p app/pay.jar -m pay/pay.Main
cp store/pay.jar app
prepare "$@"
start "control: no link" "$@"
used_cache_for_the_jdk
end_of_control
ln -sf ../store/pay.jar app/pay.jar
rm -r aot
start "control: a link, no AOT cache" "$@"
[ "$wrong" = 0 ] || broken "$(cat report)"
prepare "$@"
start "a link" "$@"
finish
