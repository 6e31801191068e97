#!/bin/sh
# An unpacked Spring Boot jar, started by its JarLauncher, has one fingerprint whatever lies in BOOT-INF/lib.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/boot.sh"
write_service classes 0
cp src/Main.java .
boot_jar base.jar 0 JAR
for v in 1 2; do
  write_service classes$v $v
  mkdir -p v$v/BOOT-INF/lib
  "$bin/jar" cf v$v/BOOT-INF/lib/pricing.jar -C classes$v Pricing.class
  cp base.jar v$v/app.jar
  (cd v$v && "$bin/jar" uf0 app.jar BOOT-INF/lib/pricing.jar && rm -r BOOT-INF && mkdir app && cd app && "$bin/jar" xf ../app.jar)
done
main=org.springframework.boot.loader.launch.JarLauncher
two_builds 'control: the packed jars' v1 v2 -- $jvm -jar app.jar || broken "the control failed"
rm v1/app.jar v2/app.jar
two_builds 'unpacked, and started in their folders' v1/app v2/app -- $jvm $main || wrong=1
two_builds 'unpacked, and named by -cp' v1 v2 -- $jvm -cp app $main || wrong=1
exit "$wrong"
