#!/bin/sh
# The second try of a failed copy hides the limit on collections, so a service thrashes on where plain java's ends.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Churn.java"
for collector in Parallel G1; do
  if [ $collector = G1 ] && is_jdk_21; then continue; fi # It has no such limit.
  held=4500
  [ $collector = G1 ] || held=5600 # It counts only with more than the old generation takes.
  # With these limits every collection for a failed allocation counts, however fast the machine is.
  jvm="-XX:+Use${collector}GC -XX:ParallelGCThreads=1 -Xms64m -Xmx64m -XX:GCTimeLimit=0 -XX:GCHeapFreeLimit=100 -XX:+ExitOnOutOfMemoryError -Dheld=$held -cp classes"
  seed -XX:-UseGCOverheadLimit Churn 400000
  plain -XX:-UseGCOverheadLimit Churn 20 400
  warm Churn.copy -XX:-UseGCOverheadLimit Churn 20 400
  control "without the limit"
  plain Churn 20 30000
  grep -qx 'exit 3' expected || broken "plain java gave $(cat expected)"
  warm Churn.copy Churn 20 30000
  compare "copies that keep $collector busy"
done
finish
