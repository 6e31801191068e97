#!/bin/sh
# Under G1 an undeployed plugin is never unloaded if marking takes longer than the pause between two looks.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Host.java"
sed 's/Price/Other/' "$here/Price.java" >Other.java
compile plugin "$here/Price.java" Other.java
# System.gc() then starts the same concurrent cycle as a filling heap does.
jvm="$jvm -Xmx800m -Xms800m -XX:+ExplicitGCInvokesConcurrent -XX:MaxTenuringThreshold=0"
LIMIT=100
export FLEETWARM_OPTIONS='--code plugin'
seed -cp classes Host Price 30000000

plain -cp classes Host Price 20 14000000
instance - -cp classes Host Other 20 14000000
compare "control: a plugin that has no entries ($(tail -1 got.err))"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
[ "$(awk 'END { print $4 }' got.err)" -gt 2000 ] || echo "note: a cycle takes under 2 s here, which may be too short to show it"

instance Price.applyAsInt -cp classes Host Price 20 14000000
compare "a plugin that has entries ($(tail -1 got.err); plain java: $(tail -1 expected.err))"
finish
