#!/bin/sh
# With --aot, an instance gets no shared code at all if its class path ends with a folder of settings, as in "-cp app.jar:conf".
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
. "$here/../../lib/launcher/builds.sh"
unset CLASSPATH
service Shop
arguments='-cp Shop.jar:conf Shop'
mkdir conf
"$launcher" prepare --aot empty -- $jvm $arguments </dev/null >prepare.log 2>&1 || broken "$(cat prepare.log)"
seed $arguments
seeded=$(statistic fingerprint seeder.json | cut -c1-12)

# start TITLE LAUNCHER_OPTION...
start() {
  title=$1
  shift
  rm -f over
  (until [ -e over ] || [ ! -d "$work" ]; do sleep 0.1; done) |
    timeout 100 "$launcher" java --metrics "$metrics" --stats s.json "$@" -- $jvm $arguments >got 2>got.err &
  started=$!
  await_cache $started
  sleep 2
  : >over
  wait $started || broken "$(cat got.err)"
  build=$(statistic fingerprint s.json | cut -c1-12)
  echo "== $title"
  echo "expected: build $seeded"
  echo "got:      build $build, $(statistic installed_from_cache s.json) entries"
  cat got.err
  [ "$build" = "$seeded" ]
}

start 'control: with --aot, and the folder is still empty' --aot empty || broken "the control failed"
echo fee=1 >conf/shop.properties
start 'control: the folder has settings, without --aot' || broken "the control failed"
start 'the folder has settings, and was empty for prepare' --aot empty || wrong=1
# A launcher that refuses to prepare is right too.
"$launcher" prepare --aot same -- $jvm $arguments </dev/null >prepare.log 2>&1 || cat prepare.log
start 'the folder has settings, as it had for prepare' --aot same || wrong=1
finish
