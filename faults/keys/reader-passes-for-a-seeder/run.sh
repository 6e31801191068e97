#!/bin/sh
# A holder of a reader's key sways await, by saying that it is a seeder or by vouching for one.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
. "$here/../../lib/clients/embed.sh"
named='--name case'
compile classes "$here/../../lib/clients/Stepped.java"
compile poser -cp "$api" "$here/Poser.java"
"$launcher" keygen --reader reader.key >keygen.out 2>&1 || broken "$(cat keygen.out)"
seed_batch -cp classes Stepped build
build=$("$launcher" status --json | grep -oE '[0-9a-f]{64}' | head -1)

# try KEY STATUS
try() {
  FLEETWARM_KEY_FILE=$1 "$bin/java" $jvm -cp "$api:poser" Poser "$build" seeding 2>poser.err &
  poser=$!
  until "$launcher" status | grep -qE '1  .*seed'; do
    kill -0 $poser || broken "$(cat poser.err)"
    sleep 0.5
  done
  "$launcher" await --name case --timeout 0s >await.out 2>&1
  echo "await exits with $?" >got
  echo "await exits with $2" >expected
  kill $poser
  wait $poser
}
try reader.key 0
compare "with a reader's key"

start_seeder case -- $jvm -cp classes Stepped serve
until_said case 'no source of evidence'
! "$launcher" vouch --name case --key-file reader.key >>report 2>&1 || wrong=1
gate "a reader has vouched" 1 'no source of evidence' --name case --timeout 0s
"$launcher" vouch --name case >vouch.out 2>&1 || broken "$(cat vouch.out)"
gate "control: with the fleet key" 0 'is seeded' --name case --timeout 5m
finish
