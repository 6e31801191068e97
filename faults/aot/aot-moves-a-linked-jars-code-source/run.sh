#!/bin/sh
# With --aot, a class from a link in the manifest's Class-Path has another code source, so it reads another file beside its jar.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
cat >Fees.java <<'END'
import java.nio.file.*;

public class Fees {
  public static int fee() {
    try {
      Path jar = Path.of(Fees.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      Path setting = jar.resolveSibling("fee.txt");
      return Files.exists(setting) ? Integer.parseInt(Files.readString(setting).trim()) : 0;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
END
compile classes Fees.java
mkdir lib store
"$bin/jar" cf store/fees-1.0.jar -C classes .
echo 7 >lib/fee.txt
echo 'Class-Path: lib/fees.jar' >manifest
"$bin/jar" cfme app.jar manifest Main -C v1 Main.class

cp store/fees-1.0.jar lib/fees.jar
prepare -jar app.jar
start 'control: lib/fees.jar is a file' -jar app.jar
end_of_control
used_cache
ln -sf ../store/fees-1.0.jar lib/fees.jar
prepare -jar app.jar
start 'lib/fees.jar is a link' -jar app.jar
finish
