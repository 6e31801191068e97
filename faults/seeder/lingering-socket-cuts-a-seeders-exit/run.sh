#!/bin/sh
# A connection with SO_LINGER and a slow caller holds a seeder's exit until its deadline, which ends it with no statistics.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Sender.java"
printf 'exit 143\nit wrote its statistics\n' >expected
metrics=127.0.0.1:$((port + 201))
export BEFORE_SIGNAL="for try in \$(seq 600); do
  curl -s --noproxy '*' http://$metrics/metrics | grep -q '^fleetwarm_instance_seeder.* 1' && exit; sleep 0.2
done; exit 1"

# try TITLE SECONDS
try() {
  rm -f seeder.json
  python3 "$here/caller.py" $((port + 200)) "$launcher" java --seed --name "linger$2" --stats seeder.json --metrics "$metrics" -- \
    $jvm -cp classes Sender $((port + 200)) "$2" >got 2>got.err || broken "$(cat got got.err)"
  if [ -s seeder.json ]; then echo 'it wrote its statistics'; else echo 'it wrote no statistics'; fi >>got
  echo "$1, $(grep 'after SIGTERM' got.err)"
  compare "$1"
}
try 'the control, with no SO_LINGER' 0
try 'with SO_LINGER' 60
finish
