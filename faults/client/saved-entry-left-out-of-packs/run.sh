#!/bin/sh
# An entry within all documented limits is saved, but nodes leave it out of every pack and feed.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/Wide.java"
wide() { "$bin/java" $jvm -cp "$api:classes" Wide "$1"; }
control=$(wide 10) got=$(wide 30)
echo "control, 10 parts: $control"
[ "$control" = "SAVED, booted true, sent 1" ] || broken "the control failed"
echo "expected, 30 parts (under 1 MiB of chunks): REFUSED, or sent 1"
echo "got: $got"
grep -o 'left .* out of a pack.*' node.log | head -1
case $got in 'SAVED, booted true, sent 0') exit 1 ;; REFUSED* | *'sent 1') exit 0 ;; *) broken "no clear result" ;; esac
