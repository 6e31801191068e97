#!/bin/sh
# A seeder whose build is retired while it runs never seeds it again.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
compile classes "$here/../../lib/clients/Stepped.java"
touch traffic
start_seeder case --while "$(until_file hot)" -- $jvm -cp classes Stepped serve
until_said case '[1-9][0-9]* entries'
: >hot
ask() {
  "$launcher" await --name case --timeout "$1" >await.out 2>&1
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
finish
