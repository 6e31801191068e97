#!/bin/sh
# With the cache down, a seeder's threads work on for 20 s after System.exit, so it does what plain java never does.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Payer.java"
plain -cp classes Payer
kill "$node"
wait "$node"
node=''

# start OPTION...
start() {
  timeout 100 "$launcher" java "$@" -- $jvm -cp classes Payer </dev/null >got 2>got.err
  echo "exit $?" >>got
}
start --name case
cmp -s expected got || broken "the control failed: $(cat expected got)"
compare "control: an instance"
start --seed --name case
compare "a seeder"
finish
