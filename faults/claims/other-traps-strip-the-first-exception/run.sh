#!/bin/sh
# After shared code has met a trap that is no fault, a method's first exception of that kind has no message and no trace.
# Faults that really are frequent must still get C2's quick way to throw.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Faults.java"
jvm="$jvm -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Faults::try*"
seed -cp classes Faults seed
plain -Xint -cp classes Faults first
[ "$(grep -c 'with 3 frames' expected)" = 5 ] || broken "plain java failed: $(cat expected expected.err)"

# shellcheck disable=SC2317
all_have_code() {
  for name in Cast Store Range Null AfterAnother; do
    method=Faults.try$name
    has_code || return
  done
}
instance_until all_have_code -cp classes Faults first
compare 'the first fault of each kind'

plain -cp classes Faults often
grep -q '^exit 0' expected || broken "plain java failed: $(cat expected expected.err)"
instance_until all_have_code -cp classes Faults often
compare 'frequent faults'
finish
