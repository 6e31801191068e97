#!/bin/sh
# A host that runs no --fetch between the revoke of an AOT cache and its purge keeps the purged file, and gives it to each later start.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/carried.sh"
write_service classes 1
"$bin/jar" cfe app.jar Main -C classes .
"$launcher" java --seed --batch --name case --aot seeded -- $jvm -jar app.jar </dev/null >seeder.out 2>&1
file=$(grep 'published the AOT cache' seeder.out | grep -oE '[0-9a-f]{8,}' | head -1)
[ -n "$file" ] || broken "the seeder published none: $(cat seeder.out)"

# The two steps of docs/aot.md.
start_in() {
  fetch_into "$1" -jar app.jar
  "$launcher" java --aot "$1" -- $jvm -Xlog:class+load:file=loads.log::filecount=0 -jar app.jar </dev/null >start.log 2>&1 || broken "$(cat start.log)"
  if grep -q 'Main source: shared objects file' loads.log; then echo "it uses the file"; else echo "it does without"; fi >got
}
for host in busy quiet; do
  start_in $host
  grep -q uses got || broken "the file is not used: $(cat fetch.log start.log)"
done
echo "it does without" >expected
"$launcher" revoke "$file" >>report 2>&1 || broken "$(cat report)"
start_in busy
"$launcher" revoke --lift --purge "$file" >>report 2>&1 || finish
start_in busy
compare "control: a host that had a start during the revocation. $(cat fetch.log)"
[ "$wrong" = 0 ] || broken "$(cat report)"
start_in quiet
compare "a host that had none. $(cat fetch.log)"
finish
