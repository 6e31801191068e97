#!/bin/sh
# Past 2 MiB of a service's notes, retire drops a pinned build's attachment, and revoke does not find a stored build.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/Releases.java"

# outcome SERVICE BUILDS
outcome() (
  "$launcher" keygen --service "$1" "$1.key" >keygen.out 2>&1 || exit
  export FLEETWARM_KEY_FILE="$work/$1.key"
  releases() { "$bin/java" $jvm -cp "$api:classes" Releases "$@"; }
  releases old && "$launcher" pin old >pin.out && releases between "$2" && releases new || exit
  "$launcher" retire new >retire.out 2>&1 || exit
  echo "retire dropped $(grep -c ^retired retire.out)"
  "$launcher" revoke old >revoke.out 2>&1
  echo "revoke exited with $?"
  grep 'no build' revoke.out
  "$launcher" retire --unused-for 0s --dry-run >all.out 2>&1
  echo "retire --unused-for overlooks $(($2 - $(grep -c 'would retire.*between' all.out)))"
)

outcome few 5 >expected || broken "the control failed: $(cat ./*.out)"
[ "$(tr -dc 0-9 <expected)" = 100 ] || broken "the control failed: $(cat expected)"
outcome many 90 >got || broken "$(cat ./*.out)"
compare "with 90 builds of many runs between the two releases, and not 5"
finish
