#!/bin/sh
# An instance whose files are swapped while the cache is away takes the other build's fingerprint and code.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/swaps.sh"
for v in 1 2; do
  mkdir v$v && "$bin/jar" cfe v$v/app.jar Main -C classes$v .
done
seed -jar v1/app.jar
other=$(statistic fingerprint seeder.json)
kill "$node" && wait "$node" 2>/dev/null
node=''

# run TITLE COMMAND: build 2 starts while the cache is down. COMMAND runs, and the cache comes back.
run() {
  rm -f current over two.json node.log && : >two.out && ln -s v2 current
  (until [ -e over ] || [ ! -d "$work" ]; do sleep 0.1; done) |
    timeout 300 "$launcher" java --metrics "$metrics" --stats two.json -- $jvm -jar current/app.jar >two.out 2>two.err &
  service=$!
  until grep -q fee two.out || ! kill -0 $service 2>/dev/null; do sleep 0.1; done
  eval "$2"
  "$launcher" cluster --nodes 1 --port "$port" --data "data$try" >node.log 2>&1 &
  node=$!
  until grep -qw ready node.log 2>/dev/null; do
    kill -0 "$node" || broken "$(cat node.log)"
    sleep 0.1
  done
  await_cache $service
  : >over
  wait $service
  kill "$node" && wait "$node" 2>/dev/null
  node=''
  [ "$(statistic cache_reachable two.json)" = 1 ] || broken "the instance did not reach the cache"
  own=$(statistic fingerprint two.json)
  echo "== $1"
  echo "expected: build 2 ($(cat two.out)) does not have build 1's fingerprint, $(echo $other | cut -c1-12)"
  echo "got:      $(echo $own | cut -c1-12), and $(statistic installed_from_cache two.json) entries installed"
  [ "$own" != "$other" ]
}

run 'control: nothing changes' : || broken "the control failed"
run 'the link "current" is set back to build 1' 'ln -sfn v1 current' || wrong=1
exit "$wrong"
