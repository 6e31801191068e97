#!/bin/sh
# A row of libjvm.so's own symbol table that puts a variable into padding crashes the JVM. Plain java never reads that table.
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
readelf -sW $library | sed '1,/\.symtab/d; s/://' | python3 -c '
import sys
rows = sorted((int(f[1], 16), int(f[2], 0), f[6], f[7], int(f[0])) for f in map(str.split, sys.stdin) if f[3:4] == ["OBJECT"])
[(_, size, section, _, row)] = [each for each in rows if each[3] == "_ZN13MemoryService11_pools_listE"]
end = next(a[0] + a[1] for a, b in zip(rows, rows[1:]) if a[2] == b[2] == section and a[0] + a[1] + size <= b[0])
with open(sys.argv[1], "r+b") as library:
    library.seek(int(sys.argv[2]) + 24 * row + 8)
    library.write(end.to_bytes(8, "little"))
' $library $table || broken "the table has no such padding"
instance - -jar Main.jar
sed -i -n '/SIG/s/ (.*//p; /^#/!p' got
compare "the list of memory pools lies in padding"
finish
