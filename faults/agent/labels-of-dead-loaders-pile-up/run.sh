#!/bin/sh
# The agent keeps a label for each class loader that the service ever had, so the heap grows without end.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
compile classes "$here/Scripts.java"
jvm="-XX:+UseSerialGC -XX:MarkSweepDeadRatio=0 -Xmx256m -XX:-CreateCoredumpOnCrash $apis"
seed -cp classes Scripts idle 0

plain -cp classes Scripts defining 20
instance - -cp classes Scripts idle 20
compare "control: the loaders define no class ($(tail -1 got.err))"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"

instance - -cp classes Scripts defining 20
compare "each defines one ($(tail -1 got.err); plain java: $(tail -1 expected.err))"
finish
