#!/bin/sh
# Each failed allocation of shared code is tried again, which uses up the limit on collections, so the service is refused memory once it has let go.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Copies.java"
# With these limits every collection for a failed allocation counts, however fast the machine is.
jvm="$jvm -Xms64m -Xmx64m -XX:GCTimeLimit=0 -XX:GCHeapFreeLimit=100 -cp classes"
seed -XX:-UseGCOverheadLimit Copies 400000
plain Copies 20 full
[ "$(xargs <expected)" = "served refused refused refused served exit 0" ] || broken "plain java gave $(cat expected)"
warm Copies.copy -XX:-UseGCOverheadLimit Copies 20 full
control "without the limit"
warm Copies.copy Copies 20 full
compare "an array after three copies that failed"
finish
