#!/bin/sh
# A start that reads a service's key from a pipe uses a revoked AOT cache, although the node answers.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/carried.sh"
write_service classes 1
"$bin/jar" cfe app.jar Main -C classes .
"$launcher" keygen --service pay pay.key >keygen.log 2>&1 || broken "$(cat keygen.log)"
FLEETWARM_KEY_FILE=$work/pay.key
"$launcher" java --seed --batch --name case --aot seeded -- $jvm -jar app.jar </dev/null >seeder.out 2>&1
file=$(grep 'published the AOT cache' seeder.out | grep -oE '[0-9a-f]{8,}' | head -1)
[ -n "$file" ] || broken "the seeder published none: $(cat seeder.out)"
fetch_into host -jar app.jar

# start_with KEY_FILE: on a copy of the host's folder. Descriptor 3 is a pipe with the key.
start_with() {
  rm -rf copy && cp -a host copy
  sed '' pay.key | "$launcher" java --key-file "$1" --aot copy -- $jvm \
    -Xlog:class+load:file=loads.log::filecount=0 -jar app.jar 3<&0 </dev/null >start.log 2>&1 || broken "$(cat start.log)"
  if grep -q 'Main source: shared objects file' loads.log; then echo "it uses the file"; else echo "it does without"; fi >got
}

# A busy node may miss a start's 100 ms.
best_of_many() {
  for _ in $(seq 20); do
    start_with "$1"
    if cmp -s expected got; then break; fi
  done
}
start_with pay.key
grep -q uses got || broken "the file is not used: $(cat fetch.log start.log)"
"$launcher" revoke "$file" >>report 2>&1 || broken "$(cat report)"
echo "it does without" >expected
best_of_many pay.key
compare "control: the key in a file"
[ "$wrong" = 0 ] || broken "$(cat report)"
best_of_many /dev/fd/3
compare "the key in a pipe"
finish
