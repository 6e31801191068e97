#!/bin/sh
# The shared code of undeployed classes fills the code cache, nothing has HotSpot collect it, and later deploys get none.
# shellcheck disable=SC2034,SC2317
. "$(dirname "$0")/../../lib/common.sh"
loops=4
. "$here/../../lib/waves.sh"
"$bin/jar" cf waves.jar -C classes .
compile host "$here/Host.java"
jvm="$jvm -XX:ReservedCodeCacheSize=16m -cp host"
echo 30000 | "$launcher" java --seed --batch --code waves.jar -- $jvm Host >seeder.out 2>&1 ||
  broken "the seeder failed: $(cat seeder.out)"

# The heap, the room for classes and the JVM's own compilers give no cause to collect.
: >installs.log
mkfifo input
"$launcher" java --code waves.jar -- $jvm -Xms512m -XX:MetaspaceSize=256m -XX:CompileThresholdScaling=1000 \
  -Xlog:nmethod+install:file=installs.log:none:filecount=0 Host <input >answers 2>instance.err &
pid=$!
exec 9>input

# gets_code: whether three quarters of the new deploy's 800 methods get shared code.
gets_code() {
  before=$(grep -c 'Waves.w[1-8]m' installs.log) deadline=$(($(date +%s) + 60))
  echo redeploy >&9
  until [ "$(grep -c 'Waves.w[1-8]m' installs.log)" -ge $((before + 600)) ]; do
    { kill -0 $pid && [ "$(date +%s)" -lt $deadline ]; } || return
    echo 3 >&9
    sleep 0.1
  done
}

gets_code || broken "the control failed: the first deploy has no code: $(cat instance.err)"
deploys=1
while [ $deploys -lt 40 ] && gets_code; do deploys=$((deploys + 1)); done
exec 9>&-
wait $pid
echo '40 deploys get shared code' >expected
echo "$deploys deploys get shared code" >got
compare "a code cache of 16 MB"
finish
