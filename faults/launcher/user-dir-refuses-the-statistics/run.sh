#!/bin/sh
# With -Duser.dir, a relative --stats is checked in another folder than it is written to, so the service runs as plain java.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
write_service classes 1
mkdir -p state out
seed -cp "$work/classes" Main
# start USER_DIR OPTION...
start() {
  folder=$1
  shift
  rm -f out/stats.json
  sleep 4 | "$launcher" java "$@" -- $jvm -Duser.dir="$folder" -cp "$work/classes" Main >/dev/null
  echo "warm: $(statistic warm out/stats.json 2>/dev/null)" >got
  compare "user.dir $folder, $*"
}
echo "warm: 1" >expected
start "$work" --stats out/stats.json
start "$work/state" --stats "$work/out/stats.json"
[ "$wrong" = 0 ] || broken "a control failed: $(cat report)"
start "$work/state" --stats out/stats.json
finish
