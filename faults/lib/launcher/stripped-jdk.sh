# shellcheck shell=sh disable=SC2034,SC2154
# Main.jar, and a stripped copy of the JDK. Its sound symbol file is "right", and belongs in $symbols.
# Source it after service.sh.

# shellcheck disable=SC3045
ulimit -c 0
service Main
whole=$JAVA_HOME/lib/server/libjvm.so symbols=jdk/lib/server/libjvm.debuginfo
readelf -n "$whole" | grep -q 'Build ID' || broken "this JDK has no build id"
cp -as "$(readlink -f "$JAVA_HOME")" jdk && rm jdk/lib/server/libjvm.* &&
  cp --remove-destination "$bin/java" jdk/bin && cp --remove-destination "$JAVA_HOME/lib/libjli.so" jdk/lib &&
  objcopy --only-keep-debug "$whole" right && objcopy --strip-all -R .gnu_debuglink "$whole" jdk/lib/server/libjvm.so &&
  objcopy --add-gnu-debuglink=right jdk/lib/server/libjvm.so ||
  broken "cannot strip a copy of the JDK"
export JAVA_HOME="$work/jdk"
bin=$JAVA_HOME/bin
table=$((0x$(readelf -SW right 2>/dev/null | sed -n 's/.* SYMTAB  *[0-9a-f]* \([0-9a-f]*\) .*/\1/p')))

try() {
  plain -jar Main.jar
  instance - -jar Main.jar
  sed -i -n '/SIG/p; /^#/!p' got
  compare "$1"
}
