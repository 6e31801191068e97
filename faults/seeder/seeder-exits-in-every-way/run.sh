#!/bin/sh
# However a seeder exits, its hooks run, its code is saved, and no thread of the service's works while it waits for the cache.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Leaver.java"
# With this collector a thread in a critical region holds up every collection, and they come often.
jvm='-XX:+UseSerialGC -Xmx512m -Xmn4m -cp classes'

# leave WAY [OPTION...]
leave() {
  way=$1
  shift
  plain Leaver "$way"
  timeout -k 3 100 "$launcher" java --seed --stats "$way.json" "$@" -- $jvm Leaver "$way" </dev/null >got 2>got.err
  echo "exit $?" >>got
  for file in late scratch; do
    if [ -e $file ]; then echo "$file is there" >>got; fi
  done
  rm -rf late scratch
}

for way in main exit virtual; do
  leave $way
  grep -q '"published_saved": [1-9]' $way.json || echo 'nothing is saved' >>got
  compare "$way"
done
kill "$node"
wait "$node"
node=''
for way in virtual signal; do
  leave $way
  compare "$way, with a dead cache"
done
finish
