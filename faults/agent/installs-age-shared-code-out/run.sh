#!/bin/sh
# HotSpot takes a burst of installs for a code cache that is filling up, and drops shared code that has not run between two markings.
# shellcheck disable=SC2034,SC2317
. "$(dirname "$0")/../../lib/common.sh"
loops=4
. "$here/../../lib/waves.sh"
# With these, a hundred small methods weigh as much as a large service's thousands.
jvm="$jvm -XX:ReservedCodeCacheSize=24m -XX:NmethodSweepActivity=60"
seed_waves 1 2 3 4 5 6 7 8

has_wave() { [ "$(grep -o "Waves.w$1m[0-9]*" installs.log | sort -u | wc -l)" = 100 ]; }
code_of_wave() { "$bin/jcmd" "$pid" Compiler.codelist | grep -E "^[0-9]+ 4 0 Waves.w$1m" | sort; }

# The JVM's own compilers stay idle, so that only installs fill its code cache. The first wave
# has the agent compile its own code, which is why no collection comes before it.
: >installs.log
mkfifo input
"$launcher" java -- $jvm -XX:CompileThresholdScaling=1000 -Xlog:nmethod+install:file=installs.log:none:filecount=0 \
  Waves <input >answers 2>instance.err &
pid=$!
exec 9>input
for wave in 1 2 3 4 5 6 7 8; do
  echo "$wave 3" >&9
  await "the code of wave $wave" has_wave $wave
  if [ $wave = 1 ]; then code_of_wave 1 >first; fi
  echo gc >&9
done
[ "$(wc -l <first)" = 100 ] || broken "the first wave has no code: $(cat first)"
echo '100 methods keep their code' >expected
echo "$(code_of_wave 1 | comm -12 first - | wc -l) methods keep their code" >got
exec 9>&-
wait $pid
compare "the first wave, after seven more with a collection after each"
finish
