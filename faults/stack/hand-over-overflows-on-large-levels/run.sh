#!/bin/sh
# After a slow build's hand-over, a recursion fills a doubled stack with C1's frames in under 32 levels, before any of its methods reports.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
# C1 keeps all these values in its frame across the call of zero. In C2 they come to nothing.
values=$(for k in $(seq 22); do echo "long a$k = (long) left * $((k + 2));"; done)
padding="$values left += zero() * (int) (0 $(seq -f '+ a%g' 22));"
{
  echo "class Ring { static int zero() { int sum = 0; $(seq -f 'sum += %g;' -8 8) return sum; }"
  for i in $(seq 0 78); do echo "static int step$i(int left) { $padding return step$((i + 1))(left); }"; done
  echo 'static int step79(int left) { return left == 0 ? 0 : 1 + Descent.enter(left - 1); } }'
} >Ring.java
compile classes "$here/Descent.java" Ring.java
jvm="$jvm -Xss256k -cp classes -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Descent::* -XX:CompileCommand=dontinline,Ring::*0"
seed Descent 50000 0
plain -Xbatch Descent 50000 200
grep -q '200 levels' expected || broken "plain java gave $(cat expected)"

all_have_code() {
  for method in Descent.enter $(seq -f Ring.step%g 0 10 70); do has_code || return; done
}

instance_until all_have_code Descent 2 200
control "before any hand-over"
home=$(dirname "$launcher")
[ ! -e "$home/pom.xml" ] || home=$home/target/fleetwarm
"$bin/java" -cp "$home/lib/tools/*" "$here/../../lib/operator/Slander.java" \
  "$(sed -n 's/.*"fingerprint": "\(.*\)".*/\1/p' seeder.json)" || broken "the build was not taken for slow"
named='--controls 0'
LIMIT=600 instance_until all_have_code Descent 2 200 '(3) Ring.step0('
grep -q '"hands_all_over": 1' instance.json || broken "it did not hand over: $(cat got got.err)"
compare "200 levels of 80 methods, after the hand-over"
finish
