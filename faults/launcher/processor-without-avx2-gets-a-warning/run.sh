#!/bin/sh
# On a processor without AVX2, each start with --auto-seed prints a warning of the JVM's that plain java does not.
# It needs qemu-x86_64 (Debian's qemu-user) to stand for that processor.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
command -v qemu-x86_64 >/dev/null || broken "there is no qemu-x86_64"

# With check=off qemu prints no warnings, whose pieces could land in the JVM's lines.
on() {
  mkdir -p "$1/bin"
  printf '#!/bin/sh\nexec qemu-x86_64 -cpu %s,check=off "%s/java" "$@"\n' "$1" "$bin" >"$1/bin/java"
  chmod +x "$1/bin/java"
  "$1/bin/java" $jvm -jar app.jar 2>&1 | grep -v ^qemu >expected
  JAVA_HOME=$work/$1 qemu-x86_64 -cpu "$1,check=off" "$installed/fleetwarm" java --auto-seed -- $jvm -jar app.jar 2>&1 | grep -v '^fleetwarm:\|^qemu' >got
}

on Haswell
cmp -s expected got || broken "the control failed: $(cat expected got)"
compare 'control: with AVX2'
on Westmere
compare 'without it'
finish
