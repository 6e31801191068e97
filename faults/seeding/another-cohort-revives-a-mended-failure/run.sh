#!/bin/sh
# A cohort's seeder fails and is mended in another build, but await fails again once a second cohort is seeded in the first build.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
compile classes "$here/../../lib/clients/Stepped.java"

# job NAME COHORT HEAP STEP
job() {
  "$launcher" java --seed --batch --name "$1" --run 7 --cohort "$2" -- $jvm "-Xmx$3" -cp classes Stepped "$4" >job.log 2>&1
}

for name in control trigger; do
  if [ $name = trigger ] && job $name large 512m fail; then broken "the job did not fail"; fi
  job $name large 3g build || broken "$(cat job.log)"
  gate "$name, one cohort" 0 'is seeded' --name $name --run 7 --timeout 0s
  job $name small 512m build || broken "$(cat job.log)"
  gate "$name, both cohorts" 0 'is seeded' --name $name --run 7 --timeout 0s
done
finish
