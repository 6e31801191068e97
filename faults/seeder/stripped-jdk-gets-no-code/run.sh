#!/bin/sh
# A JDK whose libjvm.so is stripped runs as plain java, although its symbols are installed in a file of their own.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
service Main
whole=$JAVA_HOME/lib/server/libjvm.so symbols=jdk/lib/server/libjvm.debuginfo
id=$(readelf -n "$whole" | sed -n 's/.*Build ID: //p')
cp -as "$(readlink -f "$JAVA_HOME")" jdk && rm jdk/lib/server/libjvm.* &&
  cp --remove-destination "$bin/java" jdk/bin && cp --remove-destination "$JAVA_HOME/lib/libjli.so" jdk/lib &&
  objcopy --only-keep-debug "$whole" right && objcopy --strip-all -R .gnu_debuglink "$whole" jdk/lib/server/libjvm.so &&
  objcopy --add-gnu-debuglink=right jdk/lib/server/libjvm.so ||
  broken "cannot strip a copy of the JDK"
export JAVA_HOME="$work/jdk"
plain -jar Main.jar

runs_plain() {
  "$launcher" java --seed -- $jvm -jar Main.jar </dev/null >got 2>got.err
  echo "exit $?" >>got
  compare "$1: $(cat got.err)"
  grep -q 'running as plain java: .*stripped' got.err || wrong=1
}
runs_plain "with no symbols"
"$launcher" doctor -- -jar Main.jar | tee -a report | grep -q 'Install .*libjvm.debuginfo' || wrong=1
head -c 100000 right >$symbols
runs_plain "with a file that is cut short"
cp right $symbols
if [ -z "$id" ]; then
  runs_plain "with no build id to match"
  finish
fi
python3 -c 'import sys; id = bytes.fromhex(sys.argv[1]); sys.stdout.buffer.write(sys.stdin.buffer.read().replace(id, id[::-1]))' \
  "$id" <right >$symbols
runs_plain "with another build's"

cp right $symbols
seed -jar Main.jar
instance Main.mix -jar Main.jar
compare "with its own: $(statistic installed_from_cache instance.json) installs"
[ "$(statistic installed_from_cache instance.json)" -gt 0 ] || wrong=1
# heap.so has found them too if the heap has room for the agent.
"$launcher" java -- $jvm -Xlog:gc+init -jar Main.jar </dev/null | grep 'Max Capacity' | tee -a report | grep -q 520M || wrong=1
finish
