#!/bin/sh
# A JVM with an AOT cache compiles what the training run did, so a seeder takes no profile of it, and an instance passes its brake.
# One hook serves both. The case has a seeder, as a brake holds only for a moment.
# shellcheck disable=SC2086,SC2317
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Main.java"
"$bin/jar" cfe app.jar Main -C classes .
"$bin/java" $jvm -Xbatch -XX:AOTCacheOutput=own.aot -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching \
  -jar app.jar 1000000 </dev/null >made.log 2>&1 || broken "$(cat made.log)"
mkfifo input

# start JAVA...: its service calls the trained method often enough for the JVM to look, but less than its threshold.
start() {
  : >compiled.log
  "$@" $jvm -XX:AOTCache=own.aot -XX:AOTMode=on -Xlog:jit+compilation=debug:file=compiled.log:none:filecount=0 \
    -jar app.jar 130 <input >got 2>got.err &
  pid=$!
  exec 9>input
}

await() {
  until "$@"; do
    kill -0 $pid || broken "it has ended: $(cat got got.err)"
    sleep 0.1
  done
}

has_compiled() { grep -q "$1 " compiled.log; }
seeds() { grep -qs fleetwarm-reade /proc/$pid/task/*/comm; }

# finish_work: leaves in "got" its answer, and whether the trained method got code without a profile.
finish_work() {
  echo >&9
  await has_compiled Main::hot
  exec 9>&-
  wait $pid
  echo "exit $?" >>got
  if has_compiled ' 2  *Main.Late::trained'; then echo 'it follows the run' >>got; fi
}

start "$bin/java" -XX:+UnlockDiagnosticVMOptions -XX:-AOTReplayTraining
finish_work
mv got expected

start "$bin/java" -Xbatch
finish_work
grep -q follows got || broken "plain java does not follow the run"

start "$launcher" java --seed --
await seeds
finish_work
compare 'a seeder, beside plain java without the run'
finish
