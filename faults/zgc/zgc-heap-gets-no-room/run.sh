#!/bin/sh
# Under ZGC the agent's memory comes out of the service's heap, or the room that is added for it shows in a limit.
# shellcheck disable=SC2086
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../../agent/added-heap-is-hidden/Limits.java" "$here/../../agent/agent-takes-the-last-of-the-heap/Brim.java"
jvm='-XX:+UseZGC -XX:ActiveProcessorCount=2 -XX:-CreateCoredumpOnCrash -cp classes'

for heap in '-Xms48m -Xmx48m' '-Xms64m -Xmx2g'; do
  plain $heap Limits
  grep -qx 'exit 0' expected || broken "plain java failed: $(cat expected expected.err)"
  "$launcher" java -- $jvm $heap Limits </dev/null >got 2>got.err
  echo "exit $?" >>got
  compare "$heap"
done

plain -Xmx48m Brim 1000000
instance - -Xmx48m Brim "$(head -1 expected)"
compare "the kilobytes that it holds"
finish
