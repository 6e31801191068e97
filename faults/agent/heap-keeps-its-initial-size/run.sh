#!/bin/sh
# G1 never marks in a warm instance, whose compilers are idle, and so keeps a large initial heap that it does not need.
. "$(dirname "$0")/../../lib/common.sh"
{
  echo 'class Generated {'
  seq 1100 | sed 's/.*/static long step&(long x) { return x * & ^ x >>> 7; }/'
  echo 'static long all(long x) {'
  seq 1100 | sed 's/.*/x += step&(x);/'
  echo 'return x; } }'
} >Generated.java
compile classes Generated.java "$here/Steps.java"
set -- -XX:InitialHeapSize=256m -XX:MinHeapSize=8m -XX:CompileCommand=quiet -XX:CompileCommand='dontinline,Generated::*' -cp classes Steps
seed "$@" 20000 0
plain "$@" 3 0
LIMIT=200 instance Generated.step1100 "$@" 3 150 >had
[ "$(grep -c 'entry point' installs.log)" -gt 1000 ] || broken "$(cat had got.err)"
echo shrunk >>expected
cat got.err >>got
compare "$(cat had)"
finish
