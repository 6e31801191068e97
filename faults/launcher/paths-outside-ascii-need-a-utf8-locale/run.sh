#!/bin/sh
# In the C locale, --stats and --key-file refuse a path that has a letter outside ASCII.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
service Shop
seed -jar Shop.jar
letter=$(printf '\303\251')
cp key "cl$letter"
printf 'the statistics are in the named file\nthe key is read\n' >expected

# start LOCALE
start() {
  rm -rf out && mkdir out
  sleep 2 | LC_ALL=$1 "$launcher" java --stats "out/caf$letter.json" -- $jvm -jar Shop.jar >/dev/null 2>err
  if [ -s "out/caf$letter.json" ]; then
    echo 'the statistics are in the named file'
  else
    echo "the statistics are in $(ls out)"
  fi >got
  sleep 2 | LC_ALL=$1 "$launcher" java --key-file "cl$letter" -- $jvm -jar Shop.jar >/dev/null 2>err
  grep 'cannot read' err >>got || echo 'the key is read' >>got
  compare "$1"
}

start C.UTF-8
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
start C
finish
