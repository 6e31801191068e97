#!/bin/sh
# With its key in a pipe, a --fetch does not replace a purged AOT cache.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
. "$here/../../lib/launcher/carried.sh"
service Shop

# piped WORD...: descriptor 3 is a pipe with the key.
piped() { sed '' key | "$launcher" "$@" -- $jvm -jar Shop.jar 3<&0 </dev/null >said 2>&1; }
judge() {
  echo yes >expected
  if [ "$1" = 0 ]; then echo yes; else cat said; fi >got
  compare "$2"
}
seed_with() { piped java --seed --batch --name "$2" --key-file "$1" --aot "$2" && grep -q 'published the AOT cache' said; }

seed_with key first || broken "$(cat said)"
file=$(grep 'published the AOT cache' said | grep -oE '[0-9a-f]{64}')
fetch_into host -jar Shop.jar
cp -a host control
"$launcher" revoke "$file" >said 2>&1
"$launcher" revoke --lift --purge "$file" >said 2>&1 || broken "$(cat said)"
seed_with key second || broken "$(cat said)"
fetch_into control -jar Shop.jar
grep -q purged fetch.log && [ -s control/fleetwarm.aot ] || broken "the control failed: $(cat fetch.log)"

piped prepare --aot host --fetch --key-file /dev/fd/3 && test -s host/fleetwarm.aot
judge $? "a fetch replaces the purged file"
finish
