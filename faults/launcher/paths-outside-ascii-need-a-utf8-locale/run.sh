#!/bin/sh
# In the C locale, --code refuses a path that has a letter outside ASCII, and the service runs as plain java.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
service Shop
root=$(printf 'caf\303\251.jar')
cp Shop.jar "$root"
echo 'the root is taken' >expected

start() {
  sleep 2 | LC_ALL=$1 "$launcher" java --code "$root" -- $jvm -jar Shop.jar >/dev/null 2>err
  grep 'plain java' err >got || cp expected got
  compare "$1"
}

start C.UTF-8
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
start C
finish
