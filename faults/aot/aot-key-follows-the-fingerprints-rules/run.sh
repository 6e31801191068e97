#!/bin/sh
# The AOT key's sum is not SHA-256, or it passes a file that the JVM refuses, or one beside an agent's extension.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
prepare -jar app1.jar
sha256sum <aot/fleetwarm.aot | cut -c1-64 >expected
sed -n 3p aot/fleetwarm.key >got
compare "the file's sum"

# takes yes|no OPTION...: whether the launcher gives the JVM the file, which must then use it.
takes() {
  wanted=$1
  shift
  start "$*" "$@" -jar app1.jar
  echo "$wanted" >expected
  if grep -q 'starting without the AOT cache' got.err; then
    echo no
  elif grep -q 'Main source: shared objects file' loads.log; then
    echo yes
  else
    echo 'the JVM has refused it'
  fi >got
  compare "is it taken with $*"
}
takes yes -Xms64m -Xmx1g -XX:MaxGCPauseMillis=50 -XX:+ExitOnOutOfMemoryError
takes no -Xmx40g
takes no -XX:+UseCompactObjectHeaders
takes no -XX:ContendedPaddingWidth=64
takes no -Dotel.javaagent.extensions=more.jar

# Lengths around a block and around a read, on a processor with SHA's instructions and one without.
sources=$here/../../../launcher/src/main/c
printf '#include "checksum.h"\n#include <stdio.h>\nint main(int n, char **a) { while (*++a) puts(sum_file(*a)); }\n' >sums.c
cc -O2 -static -D_GNU_SOURCE -I"$sources" -o sums sums.c "$sources/checksum.c" "$sources/sha256.c" \
  "$sources/files.c" "$sources/text.c" "$sources/messages.c" || broken "it needs cc"
for bytes in 0 1 55 56 63 64 65 119 120 65527 65528 65535 65536 65537 1000000; do
  head -c $bytes aot/fleetwarm.aot >part$bytes
done
sha256sum part* | cut -c1-64 >expected
./sums part* >got
compare 'sums on this processor'
qemu-x86_64 -cpu Nehalem ./sums part* >got
compare 'sums on an old processor'
finish
