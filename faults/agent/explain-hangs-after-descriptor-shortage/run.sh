#!/bin/sh
# One 'explain --pid' while the service is out of file descriptors ends the explain socket's thread for good.
# shellcheck disable=SC3045
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Busy.java"
mkfifo input
ask() { timeout 15 "$launcher" explain --pid "$service" >answer 2>&1; }
try() {
  (
    ulimit -n 512
    exec "$launcher" java -- $jvm -cp classes Busy "$1" <input >out 2>&1
  ) &
  service=$!
  exec 3>input
  tries=0
  until sleep 1 && ask; do
    [ $((tries += 1)) -lt 100 ] || broken "explain fails at first: $(cat answer)"
  done
  echo >&3
  sleep 1
  timeout 3 "$launcher" explain --pid "$service" >/dev/null 2>&1
  echo >&3
  sleep 3
  ask
  status=$?
  exec 3>&-
  wait "$service"
}
try calm
echo "control, no shortage: explain exits with $status"
[ "$status" = 0 ] || broken "the control failed"
try fill
echo "expected, 3 s after a shortage has ended: explain exits with 0"
echo "got: $status (124 is no answer in 15 s) $(cat answer)"
[ "$status" = 0 ]
