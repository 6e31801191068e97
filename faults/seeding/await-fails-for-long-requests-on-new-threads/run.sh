#!/bin/sh
# A seeder whose few, long requests each run on a new thread stays at 0%, though they keep a core busy.
. "$(dirname "$0")/../../lib/common.sh"
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
next=$((port + 199))

# serve WAY: one client sends one request after another, until await has answered.
serve() {
  next=$((next + 1))
  echo "class Of_$1 {}" >Mark.java
  compile "$1" "$here/Server.java" Mark.java
  "$launcher" java --seed --name "$1" -- $jvm -cp "$1" Server "$1" $next </dev/null >"$1.log" 2>&1 &
  started=$!
  python3 "$here/../await-fails-for-short-threads-in-light-traffic/load.py" $next &
  started="$started $!"
  "$launcher" await --name "$1" --percent 10 --timeout "$2" >await.out 2>&1
  echo "exit $?" >got
  kill $started
  started=''
}
echo "exit 0" >expected
serve pool 120s
cmp -s expected got || broken "the control failed: $(cat await.out pool.log)"
compare "control, a pool of threads: $(cat await.out)"
serve thread 40s
compare "a new thread for each request: $(cat await.out thread.log)"
finish
