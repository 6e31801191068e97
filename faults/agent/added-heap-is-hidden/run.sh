#!/bin/sh
# The heap that is added for the agent must be there with each collector, and show in no limit that a service can ask for.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Limits.java" "$here/../agent-takes-the-last-of-the-heap/Brim.java"
jvm='-XX:-CreateCoredumpOnCrash -cp classes'

same() {
  plain "$@"
  grep -qx 'exit 0' expected || broken "plain java failed: $(cat expected expected.err)"
  "$launcher" java -- $jvm "$@" </dev/null >got 2>got.err
  echo "exit $?" >>got
  cmp -s expected got || compare "$*"
}

for collector in G1 Serial Parallel; do
  set -- "-XX:+Use${collector}GC"
  for heap in '-Xms48m -Xmx48m' -Xmx2g -Xmx32736m; do same "$@" $heap Limits; done

  # Here the JVM works out the limit by itself.
  set -- "$@" -XX:MaxRAM=96m -XX:-UseGCOverheadLimit -XX:-UseAdaptiveSizePolicy
  # This one grows a full young generation only if a few kilobytes of survivors happen to fit, so it starts whole.
  [ $collector != Serial ] || set -- "$@" -XX:InitialRAMPercentage=100
  plain "$@" Brim 1000000
  instance - "$@" Brim "$(head -1 expected)"
  compare "the kilobytes that it holds with $*"
done
finish
