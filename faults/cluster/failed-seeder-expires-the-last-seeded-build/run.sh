#!/bin/sh
# A seeder that dies in its boot counts as having seeded, so expire drops the build that the service really seeded last.
. "$(dirname "$0")/../../lib/common.sh"
compile 1 "$here/../../lib/clients/Stepped.java"
compile 2 -g:none "$here/../../lib/clients/Stepped.java"

job() { "$launcher" java --seed --batch --name "pay-$1" -- $jvm -cp "$1" Stepped "$2" >job.log 2>&1; }

expire() {
  sleep 2
  "$launcher" expire --policy policy >expire.out 2>&1 || broken "$(cat expire.out)"
  grep 'retired.*pay-1' expire.out >got || cp expected got
  compare "$1"
}

echo 'pay unused-for 1s' >policy
echo 'pay-1 stays' >expected
job 1 build || broken "$(cat job.log)"
expire control
if job 2 fail; then broken "the job did not fail"; fi
expire "after the seeder of pay-2 has died"
finish
