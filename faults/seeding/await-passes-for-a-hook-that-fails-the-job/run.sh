#!/bin/sh
# await passes for a batch job whose shutdown hook ends it with status 3, and names "its own exit with 0" as the evidence.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Job.java"

# job WAY: its hook goes on until the cache has a verdict, or for 20 s.
job() {
  "$launcher" await --name "$1" --run 1 --timeout 20s 2>&1 | sed d |
    "$launcher" java --seed --batch --name "$1" --run 1 -- $jvm -cp classes Job "$1" >seeder.out 2>&1
  echo "the job exits with $?" >got
  "$launcher" await --name "$1" --run 1 --timeout 3s >await.out 2>&1
  echo "await exits with $?" >>got
}

job succeeds
printf 'the job exits with 0\nawait exits with 0\n' >expected
cmp -s expected got || broken "the control failed: $(cat got await.out seeder.out)"
compare 'control: the hook returns'
job fails
printf 'the job exits with 3\nawait exits with 1\n' >expected
compare "the hook halts with 3: $(tail -1 await.out)"
finish
