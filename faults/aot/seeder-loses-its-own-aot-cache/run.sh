#!/bin/sh
# A JVM that may seed has wider profiles, so it rejects an AOT cache, or does not start with -XX:AOTMode=on.
# shellcheck disable=SC2086
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
"$bin/java" $jvm -XX:AOTCacheOutput=own.aot -jar app1.jar >own.log 2>&1 || broken "$(cat own.log)"
prepare -jar app1.jar
plain -XX:AOTCache=own.aot -XX:AOTMode=on -jar app1.jar
grep -qx 'fee 1' expected || broken "plain java does not take its cache: $(cat expected expected.err)"

# try OPTIONS ARGUMENT...
try() {
  options=$1
  shift
  timeout 60 "$launcher" java $options -- $jvm -Xlog:class+load:file=loads.log::filecount=0 "$@" -jar app1.jar </dev/null >got 2>got.err
  echo "exit $?" >>got
  grep -q 'Main source: shared objects file' loads.log || echo 'the cache was not used' >>got
  compare "$options $*"
}

for role in --seed --auto-seed; do
  try "$role" -XX:AOTCache=own.aot -XX:AOTMode=on
  try "$role --aot aot"
done
finish
