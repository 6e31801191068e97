#!/bin/sh
# A holder of a reader's key holds up await, by saying that it is a seeder and not yet mature.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes "$here/../../lib/clients/Stepped.java"
compile poser -cp "$api" "$here/Poser.java"
"$launcher" keygen --reader reader.key >keygen.out 2>&1 || broken "$(cat keygen.out)"
seed -cp classes Stepped build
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
try key 1
cmp -s expected got || broken "the control failed: $(cat await.out)"
compare "control: with the fleet key"
try reader.key 0
compare "with a reader's key"
finish
