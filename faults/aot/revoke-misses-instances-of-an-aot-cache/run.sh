#!/bin/sh
# revoke of an AOT cache exits with 0 while an instance runs from that file, and the instance's restart uses it again.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/carried.sh"
write_service classes 1
"$bin/jar" cfe app.jar Main -C classes .
seed_in() {
  "$launcher" java --seed --batch --name case --aot "$1" -- $jvm -jar app.jar </dev/null >seeder.out 2>&1
  file=$(grep 'published the AOT cache' seeder.out | grep -oE '[0-9a-f]{8,}' | head -1)
  [ -n "$file" ] || broken "the seeder published none: $(cat seeder.out)"
}
fetch_in() { fetch_into "$1" -jar app.jar; }
tell_use() { if grep -q 'Main source: shared objects file' loads.log; then echo "it uses the file"; else echo "it does without"; fi; }
mkfifo input
start_in() {
  "$launcher" java --aot "$1" --metrics "$metrics" -- $jvm -Xlog:class+load:file=loads.log::filecount=0 -jar app.jar <input >start.log 2>&1 &
  instance=$!
  exec 8>input
  await_cache $instance
  sleep 5
}
stop() {
  exec 8>&-
  wait $instance || broken "$(cat start.log)"
}

seed_in seeded
fetch_in host
fetch_in host # This one only asks whether the file is revoked, and must not count as an instance.
start_in host
[ "$(tell_use)" = "it uses the file" ] || broken "the file is not used: $(cat fetch.log start.log)"
# On a busy machine the instance may not have asked for that build yet. One that never does fails below.
"$launcher" revoke --timeout 0s "$file" >said 2>&1
await_fact [ ! -e host/fleetwarm.aot ]
"$launcher" revoke "$file" >said 2>&1
echo "status $?, $(grep -o '. of . instances' said), $(grep -o 'until it is restarted' said)" >got
echo "status 1, 0 of 1 instances, until it is restarted" >expected
compare "revoke while it runs. $(cat said)"
stop

start_in host
"$launcher" revoke "$file" >said 2>&1
echo "status $?, $(tell_use)" >got
echo "status 0, it does without" >expected
compare "after its restart, with no --fetch. $(cat said)"
stop

"$launcher" revoke --lift --purge "$file" >said 2>&1 || broken "$(cat said)"
seed_in anew
echo "it uses the file, and keeps it" >expected
for folder in anew seeded; do
  fetch_in $folder
  start_in $folder
  stop
  echo "$(tell_use)$(cmp -s anew/fleetwarm.aot $folder/fleetwarm.aot && echo ', and keeps it')" >got
  compare "a file that is made after the purge, in the folder '$folder'. $(cat fetch.log start.log)"
done
finish
