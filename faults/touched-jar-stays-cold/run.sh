#!/bin/sh
# An instance stays cold for good if its jar is touched, given its own mode again, or hard-linked while the cache is away.
. "$(dirname "$0")/../common.sh"
. "$here/../lib-launcher/builds.sh"
write_service classes 1
"$bin/jar" cfe app.jar Main -C classes .
seed -jar app.jar
seeded=$(statistic fingerprint seeder.json)

# run TITLE COMMAND: the cache is down while the instance starts. COMMAND runs, and the cache comes back.
run() {
  rm -f over two.json
  kill "$node" && wait "$node" 2>/dev/null
  node=''
  (until [ -e over ] || [ ! -d "$work" ]; do sleep 0.1; done) |
    timeout 300 "$launcher" java --metrics "$metrics" --stats two.json -- $jvm -jar app.jar >two.out 2>two.err &
  service=$!
  sleep 2
  eval "$2"
  : >node.log
  "$launcher" cluster --nodes 1 --port "$port" --data "data$try" >node.log 2>&1 &
  node=$!
  await_cache $service
  sleep 1
  : >over
  wait $service
  own=$(statistic fingerprint two.json)
  echo "== $1"
  echo "expected: $(echo "$seeded" | cut -c1-12)"
  echo "got:      $(echo "$own" | cut -c1-12), and $(statistic installed_from_cache two.json) entries installed. $(cat two.err)"
  [ "$own" = "$seeded" ]
}

run 'control: nothing is done' : || broken "the control failed"
run 'touch' 'touch app.jar' || wrong=1
run 'a hard link, as by "cp -al" for the next release' 'ln app.jar next.jar' || wrong=1
run 'chmod to the mode that it has' 'chmod u+r app.jar' || wrong=1
exit "$wrong"
