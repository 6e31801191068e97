#!/bin/sh
# Code for a routine whose name has an unpaired surrogate is installed for another routine, with '?' in that place.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/Engine.java"
engine() { "$bin/java" $jvm -cp "$api:classes" Engine "$@"; }
{ engine compile whole && engine compile cut; } >/dev/null || broken "the engine failed"
control=$(engine want whole) got=$(engine want cut)
echo "control, the other name ends in a whole emoji: the code installed for 'tag ?' is $control"
[ "$control" = none ] && [ -n "$got" ] || broken "the control failed"
echo "expected, it ends in half an emoji: none"
echo "got: $got"
[ "$got" = none ]
