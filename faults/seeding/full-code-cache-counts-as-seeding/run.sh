#!/bin/sh
# A chosen seeder whose compilers have stopped for good still counts as seeding.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../../seeder/seeder-runs-out-of-room/Cramped.java"

# counts_as WORDS: waits until status says so of the instance.
counts_as() {
  deadline=$(($(date +%s) + 120))
  until "$launcher" status >told 2>&1 && grep -Eq "^ +1 +$1" told; do
    [ "$(date +%s)" -lt "$deadline" ] || return
    sleep 3
  done
}

(until [ -e fill ] || [ ! -d "$work" ]; do sleep 0.1; done) |
  timeout 400 "$launcher" java --auto-seed --name case -- $jvm -XX:ReservedCodeCacheSize=16m -XX:-UseCodeCacheFlushing \
    -XX:IncreaseFirstTierCompileThresholdAt=99 -Xlog:codecache=warning:file=code.log::filecount=0 \
    -cp classes Cramped code 3000000 'the end' >got 2>>got.err &
service=$!
counts_as seeding || broken "the control failed: $(cat told got.err)"
: >fill
until grep -q 'is full' code.log; do
  kill -0 $service || broken "the code cache did not fill: $(cat got.err)"
  sleep 0.2
done
counts_as 'has failed to seed' || wrong=1
echo 'expected: it has failed to seed'
echo "got:      $(tail -n 2 told)"
echo 'the end' >>got.err
wait $service
exit "$wrong"
