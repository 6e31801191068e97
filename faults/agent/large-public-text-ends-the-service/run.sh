#!/bin/sh
# The agent copies a constant's text several times to check it, so a large one ends a service whose heap is half empty.
. "$(dirname "$0")/../../lib/common.sh"
named='--name case'
compile classes "$here/Words.java"
"$launcher" java --seed --public Words --name case -- $jvm -Dmegabytes=1 -cp classes Words 50000000 \
  </dev/null >seeder.out 2>&1 || broken "the seeder failed: $(cat seeder.out)"

run() {
  plain -Xmx128m -XX:+ExitOnOutOfMemoryError "-Dmegabytes=$1" -cp classes Words 20
  instance Words.letterAt -Xmx128m -XX:+ExitOnOutOfMemoryError "-Dmegabytes=$1" -cp classes Words 20
}
run 1
if ! has_code || ! cmp -s expected got; then broken "the control failed: $(cat got got.err)"; fi
run 50
compare "a text of 50 MB in a heap of 128"
finish
