#!/bin/sh
# If a build has many followers, a start reads its pack at the pace of a relay's thin link, though the node is idle.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/../../lib/clients/Keyed.java" "$here/../slow-download-starts-over-for-ever/Engine.java" "$here/Boot.java"
engine() { "$bin/java" $jvm -Xmx2g -cp "$api:classes" "$@"; }
engine Engine fill >fill.out 2>&1 || broken "$(cat fill.out)"

# boot BYTES_A_SECOND FOLLOWERS
boot() {
  : >link.log
  : >relay.log
  at=127.0.0.1:$((${FIRST_PORT:-18700} + 197)) thin=$((${FIRST_PORT:-18700} + 196))
  timeout 300 python3 "$here/link.py" $thin "$port" "$1" >link.log 2>&1 &
  link=$!
  until grep -qw ready link.log || ! kill -0 $link; do sleep 0.1; done
  timeout 300 "$launcher" relay --listen "$at" --cache 127.0.0.1:$thin >relay.log 2>&1 &
  relay=$!
  until grep -qw ready relay.log || ! kill -0 $relay; do sleep 0.1; done
  engine Boot "$at" "$2" >got 2>err
  curl -s --noproxy '*' "$at/metrics" >metrics
  end_children TERM $relay $link
  wait $relay $link 2>/dev/null
  served=$(awk '/^fleetwarm_relay_served_bytes/ { printf "%d", $2 }' metrics)
  [ -n "$served" ] || broken "$(cat link.log relay.log metrics)"
  if [ "$served" -lt 6000000 ]; then echo 'most came past the relay'; else echo "the relay gave $served bytes"; fi >>got
  compare "$1 bytes a second and $2 followers: $(cat err)"
}
printf '120 entries\nmost came past the relay\n' >expected
boot 5000000 20
boot 5000000 0
finish
