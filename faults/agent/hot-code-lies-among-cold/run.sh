#!/bin/sh
# The few methods that a service spends its time in lie scattered among the many that only its boot runs.
. "$(dirname "$0")/../../lib/common.sh"
named='--name case'
{
  echo 'class Generated {'
  seq 600 | sed 's/.*/static long step&(long x) { return x * & ^ x >>> 7; }/'
  echo 'static long all(long x) {'
  seq 600 | sed 's/.*/x += step&(x);/'
  echo 'return x; } static long hot(long x) { return step100(x) + step300(x) + step500(x); } }'
} >Generated.java
compile classes Generated.java "$here/Steps.java"
set -- -XX:CompileCommand=quiet -XX:CompileCommand='dontinline,Generated::*' -cp classes Steps

{
  tries=0
  until "$launcher" inspect --name case 'heat map' 2>&1 | grep -q 'seen to run' || [ $((tries += 1)) -gt 40 ]; do sleep 3; done
  : >stop
} &
seed "$@" 20000 stop
wait $!
# A node sorts new entries into its pack only after a pause that grows with its load, and sends them last until then.
# One that has no pack sorts them at once.
stop_cache
rm -rf "data$try"/node-0/packs
start_cache "$launcher" "data$try"
plain "$@" 3 stop
instance Generated.step600 -XX:+PrintCodeCache -XX:+DisplayVMOutputToStderr "$@" 3 stop >had
has_code || broken "$(cat had got.err)"

# Prints the steps whose code lies in the part of the code cache that C2 uses.
among_hot_code() {
  # shellcheck disable=SC2046
  set -- $(grep -A1 "CodeHeap 'non-profiled" got.err | grep -o '0x[0-9a-f]*')
  sed -n 's/.* Generated\.\(step[0-9]*\)(.*entry point: \(.*\)]/\1 \2/p' installs.log | while read -r step at; do
    if [ $((at >= $1 && at < $3)) = 1 ]; then echo "$step"; fi
  done
}
among_hot_code >hot
printf 'step100\nstep300\nstep500\n' >>expected
grep -x 'step[135]00' hot | sort -u >>got
# The seeder may have been sampled during the end of its boot.
[ "$(wc -l <hot)" -lt 300 ] || echo "$(wc -l <hot) steps lie among the hot code" >>got
compare "$(cat had); $(wc -l <hot) steps lie among the hot code"
finish
