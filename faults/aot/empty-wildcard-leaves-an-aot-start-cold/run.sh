#!/bin/sh
# With a class path such as app.jar:conf:plugins/* and no plugin, "prepare --aot" passes, but the JVM refuses the file and the instance gets no shared code.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
. "$here/../../lib/launcher/warm-shop.sh"
unset CLASSPATH
service Shop
mkdir conf plugins
echo fee=1 >conf/shop.properties

# try TITLE CLASS_PATH FOLDER
try() {
  rm -rf aot
  "$launcher" prepare --aot aot -- $jvm -cp "$2" Shop </dev/null >prepare.log 2>&1 || echo "prepare refused: $(cat prepare.log)"
  try_to_seed -cp "$2" Shop
  with_code "$launcher" java --stats s.json --aot "$3" -- $jvm $logs_installs -cp "$2" Shop >got 2>got.err || broken "$(cat got.err)"
  seeded=$(statistic fingerprint seeder.json | cut -c1-12)
  build=$(statistic fingerprint s.json | cut -c1-12) installed=$(statistic installed_from_cache s.json)
  echo "== $1"
  echo "expected: build $seeded, and shared code"
  echo "got:      build $build, $installed entries"
  [ "$build" = "$seeded" ] && [ "$installed" -gt 0 ]
}
try "control: no wildcard" Shop.jar:conf aot || broken "the control failed: $(cat got.err)"
try "control: no AOT cache" 'Shop.jar:conf:plugins/*' none || broken "the control failed: $(cat got.err)"
try "an empty wildcard behind the settings" 'Shop.jar:conf:plugins/*' aot || wrong=1
cat got.err
finish
