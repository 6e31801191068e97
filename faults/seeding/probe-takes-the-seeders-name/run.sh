#!/bin/sh
# A pod's exec probe runs "java Probe" with the container's environment, and is no child of the service.
# Fails if that keeps "await" from passing for a seeder under traffic. The control's probe has a clean environment.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/twin.sh"
compile probe "$here/Probe.java"
home=${launcher%/*} web=$((port + 200))
[ -d "$home/lib" ] || home=$home/target/fleetwarm
for name in clean inherited; do
  echo "class Release { String name = \"$name\"; }" >Release.java
  compile $name "$here/Web.java" Release.java
  container="PATH=$home/bin:$bin:$PATH"
  env "$container" FLEETWARM_OPTIONS="--seed --name $name" java $jvm -cp $name Web $web >seeder.out 2>&1 &
  seeder=$!
  python3 "$here/load.py" $web &
  load=$!
  rm -f enough
  [ $name = inherited ] || container="PATH=$bin:$PATH"
  until sleep 5 && [ -e enough ]; do
    start=$(date +%s%3N)
    env "$container" FLEETWARM_OPTIONS="--seed --name $name" java -cp probe Probe $web >>probe.out 2>&1
    echo $(($(date +%s%3N) - start))
  done >probes &
  probes=$!
  start=$(date +%s)
  "$launcher" await --name $name --timeout "${WAIT:-100}s" >await.out 2>&1
  status=$? took=$(($(date +%s) - start))
  "$launcher" status >status.out 2>&1
  touch enough
  wait $probes
  { kill $seeder $load && wait $seeder $load; } 2>/dev/null
  against "$name environment" "?Web.page" -cp $name Web
  grep -q "entry point" installs.log || broken "no cached code: $(cat got.err)"
  echo "await: status $status after $took s: $(tail -1 await.out)" >>report
  echo "probes took, in ms: $(xargs <probes)" >>report
  [ $status = 0 ] && [ $took -lt "${WAIT:-100}" ] || { wrong=1 && cat status.out >>report; }
  [ $name = inherited ] || [ $wrong = 0 ] || broken "the control failed: $(cat report)"
done
finish
