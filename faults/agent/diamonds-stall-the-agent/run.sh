#!/bin/sh
# The agent walks each path through a class's interfaces, so many diamonds keep a seeder from exiting, and an instance cold.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
. "$here/../../lib/claims/claims.sh"
export FLEETWARM_OPTIONS='--plugin-path .'
compile classes "$here/Host.java"
compile writer "$here/Diamonds.java"

# with_diamonds LEVELS
with_diamonds() {
  "$bin/java" $apis -cp writer Diamonds "plugin$1" "$1" || broken "no classes were written"
  plain -cp classes Host "plugin$1" 100
  timeout -s KILL 120 "$launcher" java --seed --public '*' -- $jvm -cp classes Host "plugin$1" 20000000 </dev/null >seeder.out 2>&1 ||
    { echo "the seeder did not exit" >got && return; }
  warm Leaf.applyAsInt -cp classes Host "plugin$1" 100
}

with_diamonds 2
control "with two diamonds"
with_diamonds 26
compare "26 diamonds"
finish
