#!/bin/sh
# Without services' keys, --keep-last takes two services for one if they have one main class and names that are only versions.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"

# try TITLE KEY KEY: each key seeds the only build of its service.
try() {
  title=$1 fee=0
  shift
  for key; do
    service Main $((fee += 1))
    "$launcher" java --seed --key-file "$key" --name "v$fee" -- $jvm -jar Main.jar </dev/null >out 2>&1 || broken "$(cat out)"
  done
  "$launcher" retire --keep-last 1 >got || broken "$(cat got)"
  compare "$title"
}
echo 'no build is to be retired' >expected
for name in pay shop; do "$launcher" keygen --service $name $name.key || broken "keygen failed"; done
try "control: with their own keys" pay.key shop.key
[ $wrong = 0 ] || broken "the control failed: $(cat got)"
try "with the fleet key" key key
finish
