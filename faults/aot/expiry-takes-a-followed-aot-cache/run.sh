#!/bin/sh
# expire drops an AOT cache along with its seeder's build, although an instance of another build runs from it and follows it.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
service Pay
"$launcher" java --seed --batch --name pay-1 --aot made -- $jvm -jar Pay.jar </dev/null >seeder.out 2>&1
published=$(sed -n 's/.*published the AOT cache, as the build //p' seeder.out)
[ -n "$published" ] || broken "$(cat seeder.out)"
mkdir next
(cd next && service Pay 2 && "$launcher" java --seed --batch --name pay-2 -- $jvm -jar Pay.jar) </dev/null >next.out 2>&1 ||
  broken "$(cat next.out)"
tries=0
until [ -s host/fleetwarm.aot ]; do
  [ $((tries += 1)) -lt 10 ] || broken "$(cat fetch.out)"
  "$launcher" prepare --aot host --fetch -- $jvm -jar Pay.jar >fetch.out 2>&1
done
echo 'pay unused-for 1s' >policy

# await_plan COUNT: until a dry run would retire pay-1, and so many AOT caches
await_plan() {
  for _ in $(seq 40); do
    "$launcher" expire --policy policy --dry-run >plan 2>&1
    grep -q '^would retire .*(pay-1)' plan && [ "$(grep -c "^would retire $published" plan)" = "$1" ] && return
    sleep 1
  done
  return 1
}
await_plan 1 || broken "control: with no instance, it does not expire: $(cat plan)"

until [ -e enough ] || [ ! -d "$work" ]; do sleep 0.2; done |
  "$launcher" java --aot host -- -XX:+UseSerialGC -Xmx512m -Xlog:class+load -jar Pay.jar >instance.out 2>&1 &
tries=0
until "$launcher" status | grep -q 'of 1 instances' && grep -q ' Pay source: shared' instance.out; do
  [ $((tries += 1)) -lt 60 ] || broken "no instance runs from the AOT cache"
  sleep 1
done
await_plan 0 # The instance may have yet to follow it.
"$launcher" expire --policy policy >expire.out 2>&1
: >enough
wait $!
grep -q '^retired .*(pay-1)' expire.out || broken "$(cat expire.out)"
echo 0 >expected
grep -c "^retired $published" expire.out >got
compare "AOT caches that expired while an instance followed them"
finish
