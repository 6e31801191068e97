#!/bin/sh
# On a runtime from jlink, "await" passes for a seeder with --aot, but each instance that fetches its AOT cache is another build and gets no shared code.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
. "$here/../../lib/launcher/carried.sh"
. "$here/../../lib/launcher/warm-shop.sh"
unset CLASSPATH
service Shop
linked() { JAVA_HOME=$work/$name "$launcher" "$@"; }

# release NAME JLINK_OPTION...
release() {
  name=$1
  shift
  "$bin/jlink" --add-modules java.base,java.instrument --output "$name" "$@" >jlink.log 2>&1 || broken "$(cat jlink.log)"
  rm -rf own aot
  linked java --seed --batch --name "$name" --run 1 --aot own --stats seeder.json -- $jvm -jar Shop.jar </dev/null >seeder.out 2>&1
  "$launcher" await --name "$name" --run 1 >await.log 2>&1 || broken "$(cat await.log seeder.out)"
  (JAVA_HOME=$work/$name && fetch_into aot -jar Shop.jar) || exit 2
}

# start TITLE LAUNCHER_OPTION...
start() {
  title=$1
  shift
  with_code linked java --stats s.json "$@" -- $jvm $logs_installs -jar Shop.jar >got 2>got.err || broken "$(cat got.err)"
  seeded=$(statistic fingerprint seeder.json | cut -c1-12)
  build=$(statistic fingerprint s.json | cut -c1-12) installed=$(statistic installed_from_cache s.json)
  echo "== $title"
  echo "expected: build $seeded, and shared code"
  echo "got:      build $build, $installed entries"
  [ "$build" = "$seeded" ] && [ "$installed" -gt 0 ]
}

release with-archive --generate-cds-archive
start "control: a runtime with an archive of classes" --aot aot && [ -s aot/fleetwarm.aot ] || broken "the control failed: $(cat got.err)"
service Shop 2
release usual
start "control: jlink's usual runtime, without --aot" || broken "the control failed: $(cat got.err)"
start "jlink's usual runtime" --aot aot || wrong=1
cat got.err
finish
