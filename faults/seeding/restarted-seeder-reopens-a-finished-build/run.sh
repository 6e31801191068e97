#!/bin/sh
# If a seeder with --seed is started again after its final note, instances with --auto-seed drop their code and seed the finished build.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
compile classes "$here/../../lib/clients/Stepped.java"

serve() { start_seeder "$1" --cohort "$1" --while "$(until_file enough)" -- $jvm -cp classes Stepped serve; }
stop() { { kill $seeder && wait $seeder; } 2>/dev/null; }

for cohort in control restarted; do
  rm -f enough
  serve $cohort
  until_said $cohort 'waits for'
  sleep 2
  : >enough
  until_said $cohort 'is seeded'
  stop
  if [ $cohort = restarted ]; then
    rm enough
    serve $cohort
    until_said $cohort 'waits for'
    stop
  fi
  timeout 12 "$launcher" java --auto-seed --name $cohort --cohort $cohort --stats instance.json -- $jvm -cp classes Stepped serve >instance.log 2>&1
  echo 'the instance takes code' >expected
  if ! grep 'was chosen to seed' instance.log >got; then
    grep -q '"entries_received": [1-9]' instance.json || broken "no code came: $(cat instance.log)"
    cp expected got
  fi
  compare $cohort
done
finish
