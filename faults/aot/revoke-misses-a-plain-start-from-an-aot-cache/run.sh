#!/bin/sh
# A JVM that starts from an AOT cache but runs as plain java, or has stopped seeding, does not follow it, so revoke exits with 0 and each restart uses the file again.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/carried.sh"
write_service classes 1
"$bin/jar" cfe app.jar Main -C classes .
"$launcher" java --seed --batch --name case --aot seeded -- $jvm -jar app.jar </dev/null >seeder.out 2>&1
file=$(grep 'published the AOT cache' seeder.out | grep -oE '[0-9a-f]{8,}' | head -1)
[ -n "$file" ] || broken "the seeder published none: $(cat seeder.out)"
mkfifo input

# start_in FOLDER ARGUMENT...: with the launcher's options, "--", and the JVM's.
start_in() {
  folder=$1
  shift
  fetch_into "$folder" -jar app.jar
  rm -f loads.log
  "$launcher" java --aot "$folder" --metrics "$metrics" "$@" $jvm \
    -Xlog:class+load:file=loads.log::filecount=0 -jar app.jar <input >start.log 2>&1 &
  instance=$!
  exec 8>input
  # A revoke that came before the launcher's question would keep the JVM from using the file.
  await_fact grep -qs 'Main source: shared objects file' loads.log || broken "the file is not used: $(cat report fetch.log start.log)"
}

revoke_the_file() {
  # A JVM without C2 can take long to reach the node. One that never does fails below.
  "$launcher" revoke --timeout 0s "$file" >said 2>&1
  await_fact [ ! -e "$folder/fleetwarm.aot" ]
  "$launcher" revoke --timeout 4s "$file" >said 2>&1
  echo "status $?, $(grep -o 'until it is restarted' said), the file $([ -e "$folder/fleetwarm.aot" ] && echo stays || echo is deleted)" >got
  echo "status 1, until it is restarted, the file is deleted" >expected
  compare "$folder: $(cat start.log) $(grep 'instances in touch' said)"
  kill -0 $instance || broken "the instance has ended: $(cat start.log)"
  exec 8>&-
  wait $instance
  "$launcher" revoke --lift "$file" >said 2>&1 || broken "$(cat said)"
}

start_in control --
await_cache $instance
revoke_the_file
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"

start_in without-c2 -- -XX:TieredStopAtLevel=1
revoke_the_file

start_in seeder-of-a-purged-build --seed --
await_cache $instance
"$launcher" revoke case >said 2>&1
"$launcher" revoke --lift --purge case >said 2>&1 || broken "$(cat said)"
revoke_the_file
finish
