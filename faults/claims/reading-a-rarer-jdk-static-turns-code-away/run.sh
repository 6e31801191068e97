#!/bin/sh
# An instance that only asks where a static of a JDK class lies takes no code that folds another of that class.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export=--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED
compile classes "$export" "$here/Peek.java"
set -- "$export" -cp classes Peek
seed "$@" 40000 idles

# The service goes on once it has cached code, so the hooks are laid by then.
is_settled() {
  method=Peek.other
  has_code && : >go
  method=Peek.unit words='TEN is not there yet'
  is_judged
}

echo "Peek.unit had cached code" >expected
for mode in idles asks; do
  rm -f go
  instance_until is_settled "$@" 20 $mode
  code_of Peek.unit >got
  [ $mode = asks ] || control "with no question"
done
compare "an instance that asks for BigInteger.ONE"
finish
