#!/bin/sh
# After a retire and a restart, as for a leaked key, instances still run the AOT cache that this key published.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
service Pay
"$launcher" java --seed --batch --name pay-1 --aot made -- $jvm -jar Pay.jar </dev/null >seeder.out 2>&1
published=$(sed -n 's/.*published the AOT cache, as the build //p' seeder.out)
[ -n "$published" ] || broken "$(cat seeder.out)"

# start FOLDER: fetches, starts, and prints 1 if the main class came from the AOT cache.
start() {
  "$launcher" prepare --aot "$1" --fetch -- $jvm -jar Pay.jar >fetch.out 2>&1
  "$launcher" java --aot "$1" -- $jvm -Xlog:class+load -jar Pay.jar </dev/null 2>&1 | grep -c ' Pay source: shared'
}

tries=0
until [ "$(start host)" = 1 ]; do [ $((tries += 1)) -lt 10 ] || broken "$(cat fetch.out)"; done
"$launcher" retire pay-1 >retire.out 2>&1
grep -q "retired $published" retire.out || broken "$(cat retire.out)"
[ "$(start control)" = 0 ] || broken "a new host gets the retired AOT cache"
echo 0 >expected
start host >got
compare "starts from the retired AOT cache, on a host that had fetched it"
finish
