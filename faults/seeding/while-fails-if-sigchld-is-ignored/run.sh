#!/bin/sh
# A seeder that inherits an ignored SIGCHLD cannot learn the status of its --while command, so await fails.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
compile classes "$here/../../lib/clients/Stepped.java"
home=${launcher%/*}
[ -d "$home/lib" ] || home=$home/target/fleetwarm
for way in default ignore; do
  env "--$way-signal=CHLD" "$home/fleetwarm" java --seed --name $way --while "$(until_file $way)" -- \
    $jvm -cp classes Stepped serve </dev/null >$way.log 2>&1 &
  seeder=$! started="$started $!"
  until_said $way 'waits for .*: [1-9]'
  : >$way
  gate "SIGCHLD: $way" 0 'is seeded' --name $way --timeout 5m
done
finish
