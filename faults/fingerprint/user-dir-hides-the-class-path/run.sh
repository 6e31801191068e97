#!/bin/sh
# With -Duser.dir, the fingerprint looks for a relative class path in the wrong folder, so two builds have one.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
for v in 1 2; do write_service release$v/classes $v; done

# fingerprint RELEASE CLASS_PATH
fingerprint() {
  "$launcher" java --seed --stats stats.json -- $jvm -Duser.dir="$work/release$1" -cp "$2" Main </dev/null >out 2>&1
  grep -q "^fee $1" out || broken "$(cat out)"
  build=$(statistic fingerprint "$(find . -name stats.json)" | cut -c1-12)
  find . -name stats.json -delete
}
for v in 1 2; do
  fingerprint $v "$work/release$v/classes"
  absolute=$build
  fingerprint $v classes
  echo "release $v: expected $absolute, got $build"
  [ "$build" = "$absolute" ] || wrong=1
done
exit "$wrong"
