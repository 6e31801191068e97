#!/bin/sh
# A seeder that started from an AOT cache stops following it when its hooks begin, so revoke exits with 0 and the file stays.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../../agent/revoke-misses-a-draining-instance/Till.java"
"$bin/jar" cfe app.jar Till -C classes .
"$launcher" java --seed --batch --name case --aot seeded -- $jvm -jar app.jar 1500 </dev/null >seeder.out 2>&1
file=$(grep 'published the AOT cache' seeder.out | grep -oE '[0-9a-f]{8,}' | head -1)
[ -n "$file" ] || broken "the seeder published none: $(cat seeder.out)"

# drain FOLDER OPTION...: in the folder "serving", it gets no signal.
drain() {
  "$launcher" prepare --aot "$1" --fetch -- $jvm -jar app.jar >/dev/null 2>fetch.log
  "$launcher" java --aot "$@" -- $jvm -Xlog:class+load:file=loads.log::filecount=0 \
    -jar app.jar 60000 slow </dev/null >start.log 2>&1 &
  instance=$!
  sleep 8
  [ "$1" = serving ] || { kill $instance && sleep 12; }
  "$launcher" revoke --timeout 4s "$file" >said 2>&1
  echo "status $?, the file $([ -e "$1/fleetwarm.aot" ] && echo stays || echo is deleted)" >got
  echo "status 1, the file is deleted" >expected
  compare "$1: $(cat said)"
  kill -9 $instance || broken "the instance has ended: $(cat start.log)"
  grep -q 'Till source: shared objects file' loads.log || broken "the file is not used: $(cat fetch.log start.log)"
  "$launcher" revoke --lift "$file" >said 2>&1 || broken "$(cat said)"
}

drain control
drain serving --seed
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
drain seeder --seed
finish
