#!/bin/sh
# The instance of a slow build gives all methods C1's code. A long cycle then overflows, be it through a handle, and a cold read goes on after a fault in a mapped file.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
# Each method is too long for C1 to inline, and comes to nothing in C2.
padding=$(seq -f 'left += %g;' -8 8 | tr '\n' ' ')
ring() {
  echo "class $1 {"
  for i in $(seq 0 58); do echo "static int step$i(int left) { $padding return step$((i + 1))(left); }"; done
  echo "static int step59(int left) { return left == 0 ? 0 : 1 + $2(left - 1); } }"
}
{
  ring Ring Cycle.enter
  ring HandleRing Door.reenter
} >Ring.java
compile classes "$here/Cycle.java" Ring.java
jvm="$jvm -cp classes -Dsun.misc.unsafe.memory.access=allow -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Cycle::* -XX:CompileCommand=dontinline,*Ring::*0"
seed Cycle 100000 200000 0
plain -Xbatch Cycle 100000 20 3000
[ "$(grep -c '3000 levels\|2000 levels\|after 0 steps' expected)" = 3 ] || broken "plain java gave $(cat expected)"

all_have_code() {
  for method in Cycle.enter Cycle.read Ring.step0 $(seq -f Ring.step%g 10 10 50) \
    Cycle.enterByHandle $(seq -f HandleRing.step%g 0 10 50); do has_code || return; done
}

instance_until all_have_code Cycle 2 20 3000
control "before any hand-over"
home=$(dirname "$launcher")
[ ! -e "$home/pom.xml" ] || home=$home/target/fleetwarm
"$bin/java" -cp "$home/lib/tools/*" "$here/../../lib/operator/Slander.java" \
  "$(sed -n 's/.*"fingerprint": "\(.*\)".*/\1/p' seeder.json)" || broken "the build was not taken for slow"
named='--controls 0'
LIMIT=600 instance_until all_have_code Cycle 2 20 3000 '(3) Cycle.read('
grep -q '"hands_all_over": 1' instance.json || broken "it did not hand over: $(cat got got.err)"
compare "3,000 levels of 61 methods, 2,000 through a handle, and a file that is cut short, after the hand-over"
finish
