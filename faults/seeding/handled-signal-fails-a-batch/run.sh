#!/bin/sh
# A batch job that has once handled a harmless signal, such as SIGWINCH, fails await although it finishes and exits with 0.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
compile classes "$here/Job.java"

until_printed() {
  until grep -qs "$2" "$1.log"; do
    kill -0 "$seeder" || broken "$(cat "$1.log")"
    sleep 0.1
  done
}

job() {
  rm -f go
  start_seeder "$1" --batch --run 1 -- $jvm -cp classes Job
  until_printed "$1" started
  if [ "$1" = resized ]; then
    kill -s WINCH "$seeder"
    until_printed "$1" resized
  fi
  : >go
  wait "$seeder" || broken "the job failed: $(cat "$1.log")"
  gate "$1" 0 'is seeded' --name "$1" --run 1 --timeout 3s
}

job control
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
job resized
finish
