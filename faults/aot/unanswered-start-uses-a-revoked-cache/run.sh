#!/bin/sh
# A start that no node answers in time uses the AOT cache in its folder, although that has been revoked.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/carried.sh"
write_service classes 1
"$bin/jar" cfe app.jar Main -C classes .
"$launcher" java --seed --batch --name case --aot seeded -- $jvm -jar app.jar </dev/null >seeder.out 2>&1
file=$(grep 'published the AOT cache' seeder.out | grep -oE '[0-9a-f]{8,}' | head -1)
[ -n "$file" ] || broken "the seeder published none: $(cat seeder.out)"

fetch_into host -jar app.jar
start_in() {
  "$launcher" java --aot "$1" -- $jvm -Xlog:class+load:file=loads.log::filecount=0 -jar app.jar </dev/null >start.log 2>&1 || broken "$(cat start.log)"
  if grep -q 'Main source: shared objects file' loads.log; then echo "it uses the file"; else echo "it does without"; fi >got
}
start_in host
grep -q uses got || broken "the file is not used: $(cat fetch.log start.log)"
"$launcher" revoke "$file" >>report 2>&1 || finish
echo "it does without" >expected
start_in empty
compare "control: a start with an empty folder"
[ "$wrong" = 0 ] || broken "$(cat report)"
FLEETWARM_CACHE=127.0.0.1:$((${FIRST_PORT:-18700} + 199))
start_in host
compare "a start with the host's folder, and no node in reach"
finish
