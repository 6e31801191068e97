#!/bin/sh
# Spring Boot's loader.path is not in the fingerprint if it has a wildcard, is a URL, or stands in the jar's loader.properties.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/boot.sh"
write_service classes 0
cp src/Main.java .
boot_jar app.jar 0 ZIP
mkdir -p BOOT-INF/classes
echo loader.path=lib >BOOT-INF/classes/loader.properties
cp app.jar configured.jar
"$bin/jar" uf0 configured.jar BOOT-INF/classes/loader.properties
for v in 1 2; do
  write_service classes$v $v
  mkdir -p v$v/lib
  "$bin/jar" cf v$v/lib/pricing.jar -C classes$v Pricing.class
done

needs_code lib 'control: loader.path=lib' v1 v2 -- $jvm -Dloader.path=lib -jar ../app.jar || broken "the control failed"
needs_code lib 'loader.path=lib/*' v1 v2 -- $jvm '-Dloader.path=lib/*' -jar ../app.jar || wrong=1
needs_code lib 'loader.path=file:lib' v1 v2 -- $jvm -Dloader.path=file:lib -jar ../app.jar || wrong=1
needs_code lib 'loader.properties in the jar' v1 v2 -- $jvm -jar ../configured.jar || wrong=1
exit "$wrong"
