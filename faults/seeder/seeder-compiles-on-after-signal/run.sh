#!/bin/sh
# A seeder goes on compiling for two minutes after SIGTERM, if the service handles the signal itself or its exit has begun.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Service.java"

# stop MODE COMMAND...: sends SIGTERM a second after "ready", and says whether it ends within 20 s.
stop() {
  mode=$1
  shift
  : >out
  "$@" $jvm -cp classes Service "$mode" </dev/null >out 2>err &
  pid=$!
  until grep -qw ready out || ! kill -0 $pid 2>/dev/null; do sleep 0.1; done
  sleep 1
  kill $pid 2>/dev/null
  waited=0
  while ps -o stat= -p $pid | grep -qv Z && [ $((waited += 1)) -le 200 ]; do sleep 0.1; done
  if [ $waited -gt 200 ]; then
    echo "$mode: still runs $((waited / 10)) s after SIGTERM"
    kill -9 $pid
  else
    echo "$mode: has ended"
  fi
  wait $pid 2>/dev/null
}

stop default "$launcher" java --seed -- >control
grep -q 'has ended' control || broken "the control, with the JVM's own handler: $(cat control)"
for mode in handler returns; do
  stop $mode "$bin/java" >expected
  stop $mode "$launcher" java --seed -- >got
  compare "a seeder"
done
finish
