#!/bin/sh
# A row of libjvm.so's own symbol table that names another function of the same size crashes the JVM. Plain java never reads that table.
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
plain -jar Main.jar
instance - -jar Main.jar
control 'a sound table'

table=$((0x$(readelf -SW $library | sed -n 's/.* SYMTAB  *[0-9a-f]* \([0-9a-f]*\) .*/\1/p')))
readelf -sW $library | sed '1,/\.symtab/d; s/://' >rows
# One of heap.so's, and one of the agent's that has a second name.
for name in _ZN9Arguments28max_heap_for_compressed_oopsEv _ZN19DeoptimizationScopeC1Ev; do
  size=$(awk -v name=$name '$8 == name { print $3 }' rows)
  row=$(awk -v name=$name '$8 == name { print $1 }' rows)
  # One that has the same size, and takes an object.
  other=$(awk -v size="$size" '$4 == "FUNC" && $3 == size && $8 ~ /^_ZNK/ { print $1; exit }' rows)
  [ -n "$row" ] && [ -n "$other" ] || broken "the table has no such pair"
  cp "$sound" $library
  plain -jar Main.jar
  dd if="$sound" of=$library bs=1 skip=$((table + 24 * other + 8)) seek=$((table + 24 * row + 8)) count=8 conv=notrunc 2>/dev/null
  instance - -jar Main.jar
  sed -i -n '/SIG/s/ (.*//p; /^#/!p' got
  compare "the address of $name is another function's"
  echo 'it names the damage' >expected
  "$launcher" doctor -- $jvm -jar Main.jar 2>&1 | sed -n 's/.*damaged symbol table.*/it names the damage/p' | uniq >got
  compare "the doctor is asked"
done
finish
