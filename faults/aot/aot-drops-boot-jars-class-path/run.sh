#!/bin/sh
# With --aot, a Spring Boot jar loses its manifest's Class-Path and the files beside it, and runs on default settings.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
. "$here/../../lib/launcher/boot.sh"
cat >Main.java <<'END'
import java.io.File;

public class Main {
  public static void main(String[] a) {
    System.out.println("rates on the class path: " + (Main.class.getResource("/rates.properties") != null));
    File home = new org.springframework.boot.system.ApplicationHome(Main.class).getDir();
    System.out.println("limits beside the jar: " + new File(home, "limits.properties").exists());
  }
}
END
boot_jar app.jar 1 JAR
prepare -jar app.jar
start 'control: no files outside the jar' -jar app.jar
end_of_control
used_cache

echo 'Class-Path: settings/' >manifest
"$bin/jar" -u -0 -f app.jar -m manifest
mkdir settings
echo rate=2 >settings/rates.properties
prepare -jar app.jar
start "a folder in the manifest's Class-Path" -jar app.jar
rm -r settings
echo limit=5 >limits.properties
start 'a file beside the jar' -jar app.jar
finish
