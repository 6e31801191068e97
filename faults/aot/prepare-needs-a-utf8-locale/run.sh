#!/bin/sh
# In the C locale, no AOT cache is made, published or fetched if its folder or the key has a letter outside ASCII in its path.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
. "$here/../../lib/launcher/carried.sh"
export LC_ALL=C
odd=$(printf 'caf\303\251')
mkdir "$odd" && cp key "$odd/key"
FLEETWARM_KEY_FILE=$work/$odd/key

# uses FOLDER
uses() {
  rm -f loads.log
  "$launcher" java --aot "$odd/$1" -- $jvm -Xlog:class+load:file=loads.log::filecount=0 -jar app1.jar >>log 2>&1
  echo 'Main source: shared objects file' >expected
  grep -o 'Main source: shared objects file' loads.log >got || cat log >got
  compare "$1"
}

"$launcher" prepare --aot "$odd/made" -- $jvm -jar app1.jar </dev/null >log 2>&1
uses made
"$launcher" java --seed --batch --name case --aot "$odd/seeded" -- $jvm -jar app1.jar </dev/null >log 2>&1
fetch_into "$odd/fetched" -jar app1.jar
cat fetch.log >>log
uses fetched

"$launcher" java --seed --batch --name plain --run 1 -- $jvm -XX:ReservedCodeCacheSize=8m -jar app1.jar >log 2>&1
echo 'code cache' >expected
LC_ALL=C.UTF-8 "$launcher" await --name plain --run 1 --timeout 60s 2>&1 | grep -om1 'code cache' >got
compare 'await hears of a seeder that runs as plain java'
finish
