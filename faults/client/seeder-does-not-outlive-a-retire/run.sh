#!/bin/sh
# A seeder whose build is retired while it runs never seeds it again.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../../lib/clients/Stepped.java"
touch traffic
"$launcher" java --seed --name case -- $jvm -cp classes Stepped serve </dev/null >seeder.out 2>&1 &
seeder=$!
ask() {
  "$launcher" await --name case --percent 50 --timeout "$1" >await.out 2>&1
  echo "await exits with $?" >got
}
echo 'await exits with 0' >expected
ask 2m
cmp -s expected got || broken "the control failed: $(cat await.out)"
compare "control: before the retire"
"$launcher" retire case >retire.out 2>&1 || broken "$(cat retire.out)"
ask 20s
compare "after it"
cat await.out >>report
kill $seeder
wait $seeder
finish
