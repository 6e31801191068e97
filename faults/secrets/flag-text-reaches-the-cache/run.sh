#!/bin/sh
# A seeder that cannot seed saves a JVM option's text in the cache, where any reader sees it.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"

# leak TITLE NAME ARGUMENT...
leak() {
  title=$1 name=$2
  shift 2
  "$launcher" java --seed --name "$name" -- $jvm "$@" </dev/null >seeder.out 2>&1
  "$launcher" await --name "$name" --timeout 8s >await.out 2>&1
  grep -q 'cannot seed' await.out || broken "the seeder left no note: $(cat await.out)"
  echo "== $title"
  echo "expected: no hunter2 in what await reads from the cache"
  echo "got:      $(tail -1 await.out)"
  grep -q hunter2 await.out
}

leak 'control: another obstacle' one -XX:ReservedCodeCacheSize=12m -XX:ErrorFile=hunter2.log -jar app.jar &&
  broken "the control failed"
leak "a flag's text" two -XX:ArchiveClassesAtExit=tenant-hunter2.jsa -jar app.jar && wrong=1
echo '-XX:ReservedCodeCacheSize=12m -jar app.jar --workers=user:hunter2,-XX:+AutoCreateSharedArchive' >arguments
leak "the service's own argument, in a file" three @arguments && wrong=1
leak "the path of a file of options" four @hunter2.absent -jar app.jar && wrong=1
export FLEETWARM_OPTIONS='--code hunter2.absent'
leak "one of fleetwarm's own options" five -jar app.jar && wrong=1
exit "$wrong"
