#!/bin/sh
# An instance that is cold only for its larger heap says 'shifted by 3', and names neither the heap nor a remedy.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
service Main
seed -jar Main.jar
instance Main.mix -Xmx1g -jar Main.jar
has_code || broken "the control failed"
instance Main.mix -Xmx3g -jar Main.jar
echo "expected: cached code, or a line that names the heap"
echo "got:      $(cat got.err)"
has_code || grep -qiE 'heap|Xmx' got.err || exit 1
