#!/bin/sh
# While a slow cache lets entries trickle in, C2 does not compile a hot method that has none.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
. "$here/../../lib/waves.sh"
compile tools -cp "$api" "$here/Trickle.java"
# A call that makes a method of wave 0 or Waves.w8m1 hot returns only once that is compiled.
jvm="$jvm -XX:CompileCommand=BackgroundCompilation,Waves::w0*,false -XX:CompileCommand=BackgroundCompilation,Waves::w8m1,false"
seed_waves 1 2 3 4 5 6 7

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
is_compiled() { grep -qF "(4) $1(" installs.log; }
judge() {
  echo "C2 has compiled $1" >expected
  if is_compiled "$1"; then cp expected got; else echo "C2 is held back" >got; fi
  compare "$2"
}
knows_the_cache() { "$launcher" status 2>&1 | grep -Eq '^ +1 +'; }

# So the entries go in as they come.
for wave in 1 2 3 4 5 6 7; do ask "$wave 20"; done
await "the empty pack" knows_the_cache
: >go
await "the first entries" has_installs 60
# Each time is enough for C2 under plain java. All three are a quarter of what it needs while it is held back.
for _ in 1 2 3; do
  ask '0 40000'
  sleep 0.3
done
judge Waves.w0m1 "while entries trickle in"

# Entries for warm methods give C2 a respite, which must end with them.
for wave in 1 2 3 4 5 6 7; do ask "$wave 300"; done
more=$(($(installs) + 100))
await "more entries" has_installs $((more < 600 ? more : 600))
end_children TERM "$trickle"
for _ in $(seq 60); do
  is_compiled Waves.w8m1 || { ask '8 1000' && sleep 0.2; }
done
judge Waves.w8m1 "once entries for warm methods have stopped"

exec 9>&-
wait "$pid" || broken "the instance failed: $(cat got.err)"
"$bin/java" $jvm Waves <requests >expected
cp answers got
compare "the answers"
finish
