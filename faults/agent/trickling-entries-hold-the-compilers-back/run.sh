#!/bin/sh
# While a slow cache lets entries trickle in, C2 does not compile a hot method that has none.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
. "$here/../../lib/waves.sh"
compile tools -cp "$api" "$here/Trickle.java"
# A call that makes a method of wave 0 hot returns only once that is compiled.
jvm="$jvm -XX:CompileCommand=BackgroundCompilation,Waves::w0*,false"
seed_waves 1 2 3 4 5 6 7 8

"$bin/java" -cp "$api:tools" Trickle "$("$launcher" status --json | grep -oE '[0-9a-f]{64}' | head -n 1)" 2>trickle.err &
trickle=$! pid=$!
await "the pack" test -e read
stop_cache
start_cache "$launcher" empty

mkfifo input
"$launcher" java -- $jvm -Xlog:nmethod+install:file=installs.log:none:filecount=0 Waves <input >answers 2>got.err &
pid=$!
exec 9>input
has_answered() { [ "$(wc -l <answers)" -ge "$(wc -l <requests)" ]; }
ask() {
  echo "$1" | tee -a requests >&9
  await "an answer" has_answered
}
installs() { grep -F ') Waves.w' installs.log | grep -v 'Waves.w0' | grep -c 'entry point'; }
has_installs() { [ "$(installs)" -ge "$1" ]; }
knows_the_cache() { "$launcher" status 2>&1 | grep -Eq '^ +1 +'; }

# So the entries go in as they come.
for wave in 1 2 3 4 5 6 7 8; do ask "$wave 20"; done
await "the empty pack" knows_the_cache
: >go
await "the first entries" has_installs 60
# Each time is enough for C2 under plain java. All three are a quarter of what it needs while it is held back.
for _ in 1 2 3; do
  ask '0 40000'
  sleep 0.3
done
echo "C2 has compiled the hot method" >expected
if grep -qF '(4) Waves.w0m1(' installs.log; then cp expected got; else echo "C2 is held back" >got; fi
compare "while entries trickle in"

await "most entries" has_installs 200
end_children TERM "$trickle"
exec 9>&-
wait "$pid" || broken "the instance failed: $(cat got.err)"
"$bin/java" $jvm Waves <requests >expected
cp answers got
compare "the answers"
finish
