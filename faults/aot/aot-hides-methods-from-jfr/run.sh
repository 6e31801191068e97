#!/bin/sh
# With --aot, JFR's method timing and tracing miss each call of a class that comes from the AOT cache.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Audit.java"
"$bin/jar" cfe audit.jar Audit -C classes .
"$launcher" prepare --aot aot -- $jvm -jar audit.jar >prepare.out 2>&1 || broken "$(cat prepare.out)"

start() {
  "$launcher" java "$@" -- $jvm -jar audit.jar traced </dev/null >got 2>got.err
  echo "exit $?" >>got
}

plain -jar audit.jar traced
grep -q '^20 calls' expected || broken "$(cat expected expected.err)"
start
cmp -s expected got || broken "the control failed: $(cat got got.err)"
compare 'control: without --aot'
start --aot aot
if grep -q 'without the AOT cache' got.err; then broken "$(cat got.err)"; fi
compare 'with --aot'
finish
