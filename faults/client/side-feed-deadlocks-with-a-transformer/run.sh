#!/bin/sh
# A service with one thread hangs for good: a pack of over 4 MiB makes the agent load a JDK class through a transformer that has a lock.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes "$here/Weaver.java"
compile tools -cp "$api" "$here/Pad.java"
echo 'Premain-Class: Weaver' >manifest
"$bin/jar" cfm weaver.jar manifest -C classes .
seed -javaagent:weaver.jar -cp weaver.jar Weaver 10000000
build=$("$launcher" status --json | grep -oE '[0-9a-f]{64}' | head -n 1)
plain -javaagent:weaver.jar -cp weaver.jar Weaver 20

python3 "$here/../../lib/clients/thin.py" $((port + 200)) "$port" 6000000 &
link=$!

# trial MEGABYTES TITLE: the pack grows by so much, and comes while the transformer is at work.
trial() {
  "$bin/java" -cp "$api:tools" Pad "$build" "$1" || broken "the pack did not grow"
  touch busy
  FLEETWARM_CACHE=127.0.0.1:$((port + 200)) timeout -k 2 16 "$launcher" java --stats instance.json -- $jvm \
    -javaagent:weaver.jar -cp weaver.jar Weaver 20 >got 2>got.err &
  service=$!
  sleep 8
  rm busy
  wait $service
  echo "exit $?" >>got
  compare "$2"
}
trial 3 "control: a pack of 3 MB"
if [ "$wrong" != 0 ] || ! grep -qE '"pack_bytes": ?3[0-9]{6}' instance.json; then
  kill $link
  broken "the control failed: $(cat report instance.json)"
fi
trial 3 "a pack of 6 MB (status 124 or 137: ended after 16 s)"
kill $link
finish
