#!/bin/sh
# Code that has inlined a lambda or a concatenation is refused if only the seeder or only the instance has an archive of classes.
# shellcheck disable=SC2086
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Main.java"
"$bin/jar" cfe app.jar Main -C classes .
make_archive() { "$bin/java" $jvm "$@" -jar app.jar </dev/null >made.log 2>&1 || broken "$(cat made.log)"; }
make_archive -XX:AOTCacheOutput=own.aot -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching
make_archive -XX:ArchiveClassesAtExit=own.jsa
none=-Xshare:auto aot='-XX:AOTCache=own.aot -XX:AOTMode=on' jsa='-XX:SharedArchiveFile=own.jsa -Xshare:on'
plain -jar app.jar

# takes OPTIONS
takes() {
  instance Main.fee $1 -jar app.jar
  has_code || echo 'no shared code ran' >>got
  compare "$1, $named"
}

named='--name seeded-with-none'
seed -jar app.jar
takes $none
[ $wrong = 0 ] || broken "the control failed: $(cat report)"
takes "$aot"
takes "$jsa"

named='--name seeded-with-aot'
seed $aot -jar app.jar
takes $none
takes "$jsa"
finish
