#!/bin/sh
# After a hand-over, a recursion fills a doubled stack with C1's frames in under 32 levels, before any of its methods reports.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
# C1 keeps all these values in its frame across the call of zero. In C2 they come to nothing.
values=$(for k in $(seq 22); do echo "long a$k = (long) left * $((k + 2));"; done)
padding="$values left += zero() * (int) (0 $(seq -f '+ a%g' 22));"
{
  echo "class Ring { static int zero() { int sum = 0; $(seq -f 'sum += %g;' -8 8) return sum; }"
  for i in $(seq 0 78); do echo "static int step$i(int left) { $padding return step$((i + 1))(left); }"; done
  echo "static int step79(int left) { return Descent.bridge(left); } }"
} >Ring.java
compile classes "$here/Descent.java" Ring.java
# C2 inlines the whole ring in walk, so that one hand-over takes it all.
jvm="$jvm -Xss256k -XX:-ClipInlining -XX:MaxInlineLevel=99 -cp classes -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Descent::*"
seed Descent 50000 0
plain -Xbatch Descent 50000 600
grep -q '601 levels' expected || broken "plain java gave $(cat expected)"

all_have_code() {
  for method in Descent.walk Descent.bridge Descent.back; do has_code || return; done
}

LIMIT=600 instance_until all_have_code Descent 2 600 '(3) Descent.walk('
compare "600 levels, as soon as C1's code is in"
finish
