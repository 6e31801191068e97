#!/bin/sh
# With -Duser.dir, the home of Spring Boot's PropertiesLauncher is looked for in the wrong folder, so two builds have one fingerprint.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/boot.sh"
write_service classes 0
cp src/Main.java .
boot_jar app.jar 0 ZIP
for v in 1 2; do
  write_service classes$v $v
  mkdir -p v$v/lib run$v
  "$bin/jar" cf v$v/lib/pricing.jar -C classes$v Pricing.class
  ln -s ../v$v/lib run$v
  echo loader.path=lib >v$v/loader.properties
  echo "-Duser.dir=$work/v$v" | tee v$v/options >run$v/options
done
set -- -- $jvm @options -jar "$work/app.jar"
needs_code lib "control: user.dir is the current folder" v1 v2 "$@" || broken "the control failed"
needs_code lib "user.dir is another folder" run1 run2 "$@"
