#!/bin/sh
# If a file server's clock is behind or ahead, a deploy during an outage gives an instance the other release's fingerprint.
# The server is a FUSE file system that reports each file's time of writing as that of its last change.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
write_service release-1 1
write_service release-2 2
seed -cp release-1 Main
first=$(statistic fingerprint seeder.json)
stop_cache
node=''
mkdir served app
bindfs -f --ctime-from-mtime -o attr_timeout=0 served app 2>bindfs.log &
server=$!
until mountpoint -q app; do
  kill -0 $server 2>/dev/null || broken "no FUSE: $(cat bindfs.log)"
  sleep 0.1
done

# run TITLE TIME [FILE]: release 1 starts while the cache is down. FILE is then copied over it, by a clock that shows TIME.
run() {
  rm -f over && : >two.err
  cp release-1/* app && touch -d '2 hours ago' app/* app
  (until [ -e over ] || [ ! -d "$work" ]; do sleep 0.1; done) |
    timeout 200 "$launcher" java --metrics "$metrics" --stats two.json -- $jvm -cp app Main >two.out 2>two.err &
  service=$!
  until grep -q 'the cache is away' two.err || ! kill -0 $service 2>/dev/null; do sleep 0.1; done
  [ -z "${3-}" ] || { cp "$3" app && touch -d "$2" "app/${3##*/}"; }
  start_cache "$launcher" "data$try"
  await_cache $service
  : >over
  wait $service
  stop_cache
  node=''
  echo "the build that started" >expected
  if [ "$(statistic fingerprint two.json)" = "$first" ]; then cp expected got; else echo "another build" >got; fi
  compare "$1"
}

run "control: nothing is copied" now
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
run "release 2 is copied over it, an hour behind" '1 hour ago' release-2/Pricing.class
run "release 2 is copied over it, an hour ahead" '1 hour' release-2/Pricing.class
kill $server
wait $server
finish
