#!/bin/sh
# After shared code has met a primitive class, a call's very first NullPointerException has no message and no trace.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Binder.java"
seed -cp classes Binder boxed

plain -cp classes Binder boxed fault
warm Binder.fits -cp classes Binder boxed fault
control "no primitive class"
compare "control: the settings are boxed"

# Plain java has one answer, whether it interprets or compiles.
plain -Xint -cp classes Binder primitive fault
mv expected interpreted
for _ in 1 2 3; do
  plain -cp classes Binder primitive fault
  cmp -s expected interpreted || broken "plain java has two answers: $(cat expected interpreted)"
done
warm Binder.fits -cp classes Binder primitive fault
compare "the settings are primitive"
finish
