#!/bin/sh
# One changed bit in an address of libjvm.so's own symbol table crashes the JVM. Plain java never reads that table.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
. "$here/../../lib/claims/claims.sh"
# shellcheck disable=SC3045
ulimit -c 0
service Main
sound=$JAVA_HOME/lib/server/libjvm.so library=jdk/lib/server/libjvm.so
{
  cp -as "$(readlink -f "$JAVA_HOME")" jdk && cp --remove-destination "$sound" $library &&
    cp --remove-destination "$bin/java" jdk/bin && cp --remove-destination "$JAVA_HOME/lib/libjli.so" jdk/lib
} || broken "cannot copy the JDK"
export JAVA_HOME="$work/jdk"
bin=$JAVA_HOME/bin
table=$((0x$(readelf -SW $library | sed -n 's/.* SYMTAB  *[0-9a-f]* \([0-9a-f]*\) .*/\1/p')))
readelf -sW $library | sed '1,/\.symtab/d' >rows
seed -jar Main.jar
plain -jar Main.jar
warm Main.mix -jar Main.jar
control 'a sound table'

# flip OFFSET BIT: in place, so that the file stays the same build.
flip() {
  # shellcheck disable=SC2059
  printf "\\$(printf %o $(($(od -An -tu1 -j "$1" -N1 $library) ^ $2)))" | dd of=$library bs=1 seek="$1" conv=notrunc 2>/dev/null
}
# shellcheck disable=SC2317
has_decided() { has_code || grep -q 'symbol table' got.err || ! grep -qs '^State:.[RSD]' "/proc/$pid/status"; }

# Two variables and a function of the agent's, and one of each of heap.so's.
method=Main.mix
for symbol in CodeCache_lock Compile_lock _ZN5Mutex6unlockEv MaxHeapSize _ZN9Arguments28max_heap_for_compressed_oopsEv; do
  row=$(sed -n "s/^ *\([0-9]*\):.* $symbol\$/\1/p" rows)
  [ -n "$row" ] || broken "the table has no $symbol"
  flip $((table + 24 * row + 9)) 16
  rm -f input
  mkfifo input
  : >installs.log
  : >got.err
  "$launcher" java -- $jvm -Xlog:nmethod+install:file=installs.log:none:filecount=0 -jar Main.jar <input >got 2>got.err &
  pid=$!
  exec 9>input
  tries=0
  until has_decided; do
    [ $((tries += 1)) -lt 1200 ] || broken "with $symbol changed, it neither took code nor said why: $(cat got.err)"
    sleep 0.1
  done
  exec 9>&-
  wait $pid
  echo "exit $?" >>got
  sed -i -n '/SIG/p; /^#/!p' got
  compare "the address of $symbol is 4 KB off"
  flip $((table + 24 * row + 9)) 16
done
finish
