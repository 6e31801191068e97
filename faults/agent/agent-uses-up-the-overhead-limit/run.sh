#!/bin/sh
# While the heap is full the agent's failed allocations use up the limit on collections, so the service is refused memory once it has let go.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Burst.java"
# With no share of the time to reach, every futile collection counts, however fast the machine is.
jvm="$jvm -Xms64m -Xmx64m -XX:GCTimeLimit=0 -cp classes"
seed -XX:-UseGCOverheadLimit Burst 0
plain Burst 9000
[ "$(tail -2 expected | head -1)" = served ] || broken "plain java gave $(cat expected)"
warm Burst.tally -XX:-UseGCOverheadLimit Burst 9000
control "without the limit"

warm Burst.tally Burst 9000
compare "a small request after 9 s of a full heap"
finish
