#!/bin/sh
# A JDK for musl gets the agent, which there cannot find heap.so, so the service silently sees a larger heap.
# The JDK here is a copy whose java is built for that C library, prints its arguments, and starts the real one.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
cat >java.c <<END
#include <stdio.h>
#include <unistd.h>
int main(int count, char **words) {
  for (int i = 1; i < count; i++) fprintf(stderr, "argument: %s\n", words[i]);
  words[0] = "$bin/java";
  return execv(words[0], words);
}
END
cp -as "$(readlink -f "$JAVA_HOME")" jdk || broken "cannot copy the JDK"

# built_with COMPILER
built_with() {
  rm jdk/bin/java && "$1" -o jdk/bin/java java.c 2>gcc.log || broken "$(cat gcc.log)"
  try "a java from $1" env JAVA_HOME="$work/jdk" "$launcher" java -- $jvm -jar app.jar
}
built_with gcc
end_of_control
grep -q '^argument: .*heap.so' got.err || broken "the control had no agent: $(cat got.err)"
built_with musl-gcc
grep '^argument: ' got.err >got
printf 'argument: %s\n' $jvm -jar app.jar >expected
compare "its arguments"
grep -q 'running as plain java: .*musl' got.err || { echo "no line says why: $(cat got.err)" >>report && wrong=1; }
finish
