#!/bin/sh
# If a start script runs a quick step without C2 just before the seeder, await says for good that the seeded build cannot seed.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Job.java"
java=$(dirname "$launcher")/bin/java

# script NAME PAUSE: a start script under bin/java, and then the verdict.
script() {
  FLEETWARM_OPTIONS="--seed --batch --program Job* --name $1" "$java" -XX:TieredStopAtLevel=1 -cp classes Job step >step.out 2>&1 ||
    broken "$(cat step.out)"
  sleep "$2"
  FLEETWARM_OPTIONS="--seed --batch --program Job* --name $1" "$java" $jvm -cp classes Job >job.out 2>&1 || broken "$(cat job.out)"
  "$launcher" await --name "$1" --timeout 2s >await.out 2>&1
  echo "await exits with $?" >got
}
echo 'await exits with 0' >expected
script paused 4
cmp -s expected got || broken "the control failed: $(cat await.out)"
compare "control: 4 s between the step and the program"
for round in 1 2 3; do
  script "prompt$round" 0
  compare "no pause: $(cat await.out)"
done
finish
