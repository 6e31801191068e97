#!/bin/sh
# A seeder is killed amid its list. Its successor finishes the build without a heat map, so instances take the pack for half-made for good.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
. "$here/../../lib/claims/claims.sh"
loops=6
. "$here/../../lib/waves.sh"
named='--name case'
# C2's one thread never gets past wave 0.
echo '[{match: "Waves::w0m1", c2: {RepeatCompilation: 2000000000}}]' >stall
jvm="$jvm -XX:CICompilerCount=2 -XX:+UnlockDiagnosticVMOptions -XX:-DisplayVMOutput -XX:CompilerDirectivesFile=stall"

has() {
  "$launcher" inspect $named "$1" >entry.err 2>&1
  grep -q "^routine" entry.err
}
has_after() {
  routine=$1
  shift
  for wave; do echo "$wave 6000"; done >&9
  has "$routine"
}

mkfifo input
"$launcher" java --seed $named -- $jvm Waves <input >/dev/null 2>killed.err &
pid=$! started=$!
exec 9>input
await "an entry of wave 1" has_after 'Waves.w1m1(' 1
await "an entry of wave 2" has_after 'Waves.w2m1(' 2
await "the announcement" has_after 'hot code to come' 0 0 0 1 2 3 4 5 6 7 8
end_children KILL "$pid"
wait "$pid" 2>/dev/null
exec 9>&-
! has 'heat map' || broken "the first seeder got through its list"

knows_of_it() { "$launcher" explain --pid "$pid" 2>&1 | grep -q 'No seeder has finished the hot code'; }

# Wave 1 gets few calls, and wave 2 many.
calls_until_code() {
  [ -n "$called" ] || { $may_call && echo '1 20' >&9; } || return
  called=yes
  echo '2 500' >&9
  has_code
}

# start_until METHOD CONDITION: the calls begin at the condition. The instance's own C2 takes nothing.
start_until() {
  method=$1 may_call=$2 called='' never=2147483647
  instance_until calls_until_code -XX:Tier4InvocationThreshold=$never -XX:Tier4CompileThreshold=$never \
    -XX:Tier4BackEdgeThreshold=$never Waves
}

start_until Waves.w2m1 knows_of_it
echo "Waves.w1m1 had no cached code" >expected
code_of Waves.w1m1 >got
compare "a method without a profile, from the half-made pack"

# So few methods are not worth a wait, nor a map.
echo '3 30000' | "$launcher" java --seed --batch $named -- $jvm Waves >seeder.out 2>&1 ||
  broken "the successor failed: $(cat seeder.out)"
echo "the pack is whole" >expected
if has 'heat map'; then echo "the pack is whole"; else echo "the pack is half-made"; fi >got
compare "after the successor"
[ "$wrong" = 1 ] || start_until Waves.w1m1 true
finish
