#!/bin/sh
# An instance that has a few entries, and has compiled all its other hot code itself, counts as warm.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/waves.sh"
seed_waves 0

warm() { "$launcher" status --json >status.json 2>&1 && grep -Eq "\"warm\": *$1" status.json; }

# The JVM forgets a request for a method that is no longer called, so the calls go on.
has_compiled() {
  for wave in 1 2 3 4 5 6 7 8; do echo "$wave 20000"; done >&9
  [ "$("$bin/jcmd" "$pid" Compiler.codelist | grep -Ec '^[0-9]+ 4 0 Waves.w[1-8]m')" -ge 700 ]
}

mkfifo input
"$launcher" java --stats instance.json -- $jvm Waves <input >answers 2>instance.err &
pid=$!
exec 9>input
echo '0 3' >&9
await "the control, a warm instance" warm 1
await "its own compiles" has_compiled
deadline=$(($(date +%s) + 60))
until status_says 'has compiled most of its hot code itself' || [ "$(date +%s)" -ge $deadline ]; do sleep 1; done
warm 0 || wrong=1
exec 9>&-
wait $pid
echo '"warm": 0' >expected
grep -o '"warm": .' instance.json >got
compare "$(grep -Eo '"running_[a-z]*": [0-9]*' instance.json | xargs); $(tail -n 2 told)"
finish
