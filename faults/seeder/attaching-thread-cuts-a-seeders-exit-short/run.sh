#!/bin/sh
# A seeder gives up its last work if a native thread is attaching to the JVM as it exits, so a job that ended well is not seeded.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Job.java"
cc -shared -fPIC -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" -o events.so "$here/events.c" 2>cc.log ||
  broken "$(cat cc.log)"
jvm="$jvm -Xlog:exceptions:file=thrown.log::filecount=0 --enable-native-access=ALL-UNNAMED -cp classes"

# is_seeded NAME WAY
is_seeded() {
  timeout -s KILL 60 "$launcher" java --seed --batch --name "$1" -- $jvm Job "$work/events.so" 32 1000 "$2" </dev/null >got 2>&1
  echo "exit $?" >>got
  "$launcher" await --name "$1" --timeout 5s >>got 2>&1
}

is_seeded control stay || broken "the control failed: $(cat got)"
echo "control, with threads that stay attached: $(tail -n 1 got)"
echo "expected: each job is seeded"
end=$(($(date +%s) + 90)) job=0
while [ "$(date +%s)" -lt $end ]; do
  if ! is_seeded "job$((job += 1))" detach; then
    echo "got:      job $job is not: $(cat got)"
    grep -m 2 -A 1 NullPointerException thrown.log
    exit 1
  fi
done
echo "got:      all $job are"
