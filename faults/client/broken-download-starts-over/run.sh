#!/bin/sh
# A download that breaks must not start over, even at a node whose pack differs.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/../../lib/clients/Keyed.java" "$here/../slow-download-starts-over-for-ever/Engine.java" "$here/Grow.java"
engine() { "$bin/java" $jvm -cp "$api:classes" "$@"; }
engine Engine fill >fill.out 2>&1 || broken "$(cat fill.out)"

grow_and_restart() {
  engine Grow >grow.out 2>&1 || broken "$(cat grow.out)"
  kill "$node"
  wait "$node"
  rm -r "data$try/node-0/packs" # As at another node, which has made its pack at another time.
  "$launcher" cluster --nodes 1 --port "$port" --data "data$try" >node.log 2>&1 &
  node=$!
  until "$launcher" status >/dev/null 2>&1; do
    kill -0 $node || broken "$(cat node.log)"
    sleep 0.2
  done
}

# boot same|changed: the link breaks after 6 of 12 MB, and comes back to such a cache.
boot() {
  rm -f broken mended
  python3 "$here/link.py" $((port + 200)) "$port" 6000000 &
  link=$!
  (FLEETWARM_CACHE=127.0.0.1:$((port + 200)) engine Engine boot >got 2>err) &
  follower=$!
  until [ -e broken ]; do
    kill -0 $follower || broken "$(cat got err)"
    sleep 0.1
  done
  [ "$1" = same ] || grow_and_restart
  touch mended
  wait $follower
  kill $link
  wait $link
}
echo 'booted, read once' >expected
boot same
cmp -s expected got || broken "the control failed: $(cat got err)"
compare "control: only the link breaks"
boot changed
compare "the build grows, and the node has another pack"
finish
