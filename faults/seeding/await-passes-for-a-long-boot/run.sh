#!/bin/sh
# A seeder that loads data for some seconds as it boots, and then dies before any request, is seeded, and await exits with 0.
. "$(dirname "$0")/../../lib/common.sh"
seq 3000000 >data

# boot NAME SECONDS
boot() {
  echo "class Of_$1 {}" >Mark.java
  compile "$1" "$here/Api.java" Mark.java
  "$launcher" java --seed --batch --name "$1" -- $jvm -cp "$1" Api "$2" </dev/null >"$1.log" 2>&1
  [ $? = 1 ] && grep -q 'cannot reach the database' "$1.log" || broken "$(cat "$1.log")"
  "$launcher" await --name "$1" --timeout 0s >await.out 2>&1
  echo "exit $?" >got
  grep -q 'has ended' await.out || broken "$(cat await.out "$1.log")"
  compare "the seeder died with the status 1 after a boot of $2 s: $(cat await.out)"
}
echo 'exit 1' >expected
boot short 1
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
boot long 12
finish
