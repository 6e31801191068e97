#!/bin/sh
# With -cp 'lib/*', the same jars are another build wherever the file system lists them in another order.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
# A tmpfs lists files by their age. On ext4 the order follows a seed that each disk draws for itself.
hosts=$(mktemp -d /dev/shm/hosts.XXXXXX) || broken "it needs /dev/shm"
trap 'kill $node; wait; rm -rf "$hosts"; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
write_service classes 1
"$bin/jar" cf main.jar -C classes Main.class
"$bin/jar" cf pricing.jar -C classes Pricing.class

# deploy HOST JAR...
deploy() {
  folder=$hosts/$1/lib
  shift
  mkdir -p "$folder"
  for jar; do cp -p "$jar" "$folder"; done
}
deploy seeder main.jar pricing.jar
deploy same main.jar pricing.jar
deploy other pricing.jar main.jar
[ "$(ls -U "$hosts/same/lib")" != "$(ls -U "$hosts/other/lib")" ] || broken "both folders have one order"
sleep 1
(cd "$hosts/seeder" && "$launcher" java --seed --stats "$work/seeder.json" -- $jvm -cp 'lib/*' Main) </dev/null >seeder.out 2>&1 ||
  broken "$(cat seeder.out)"
seeded=$(statistic fingerprint seeder.json | cut -c1-12)

# start HOST TITLE
start() {
  sleep 4 | (cd "$hosts/$1" && "$launcher" java --stats "$work/$1.json" -- $jvm -cp 'lib/*' Main) >out 2>err || broken "$(cat err)"
  own=$(statistic fingerprint "$1.json" | cut -c1-12)
  echo "== $2"
  echo "expected: $seeded"
  echo "got:      $own, and $(statistic installed_from_cache "$1.json") entries installed. $(cat err)"
  [ "$own" = "$seeded" ]
}
start same "control: the jars are listed in the seeder's order" || broken "the control failed"
start other "the same jars, which share no class, are listed in another order" || wrong=1
exit "$wrong"
