#!/bin/sh
# A recursion that is seldom deep overflows if it comes while one of its methods is handed over, as C1's frames are larger.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Rare.java"
jvm="$jvm -cp classes -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Rare::b* -XX:CompileCommand=dontinline,Rare::walk"
seed Rare 100000 3
plain -Xbatch Rare 100000 7000
grep -q 7001 expected || broken "plain java gave $(cat expected)"

# shellcheck disable=SC2317
all_have_code() {
  for method in Rare.walk Rare.bridge Rare.back; do has_code || return; done
}

LIMIT=300 instance_until all_have_code Rare 2 7000 '(3) Rare.walk('
compare "7,000 levels, as soon as C1's code is in"
finish
