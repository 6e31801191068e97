#!/bin/sh
# A Spring Boot service in one of its layouts never seeds unless --code names its folders.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/packaged.sh"
. "$here/../../lib/launcher/boot.sh"
cat >Main.java <<'END'
public class Main {
  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public static void main(String[] a) throws Exception {
    long sum = 0;
    for (int i = 0, calls = Integer.getInteger("calls", 5); i < calls; i++) sum += mix(i);
    System.in.read();
    System.out.println(sum + mix(9) + " " + org.springframework.boot.WebApplicationType.NONE);
  }
}
END
echo 'class Added {}' >Added.java
compile added Added.java
boot_jar app.jar 1 JAR
boot_jar app.war 1 WAR
"$bin/java" -Djarmode=tools -jar app.jar extract --destination extracted >extract.log 2>&1 || broken "$(cat extract.log)"
for kind in jar war; do
  mkdir $kind && (cd $kind && "$bin/jar" xf ../app.$kind)
done
launchers=org.springframework.boot.loader.launch

# add_a_class_to ARCHIVE
add_a_class_to() { "$bin/jar" uf0 "$1" -C added Added.class; }
needs_no_options "a jar" Main.mix "add_a_class_to app.jar" -jar app.jar
needs_no_options "a WAR" Main.mix "add_a_class_to app.war" -jar app.war
needs_no_options "a jar, extracted by its tools" Main.mix "add_a_class_to extracted/lib/spring-boot-3.5.7.jar" -jar extracted/app.jar
needs_no_options "a jar, unzipped" Main.mix "add_a_class_to jar/BOOT-INF/lib/spring-boot-3.5.7.jar" -cp jar $launchers.JarLauncher
needs_no_options "a WAR, unzipped" Main.mix "add_a_class_to war/WEB-INF/lib/spring-boot-3.5.7.jar" -cp war $launchers.WarLauncher
finish
