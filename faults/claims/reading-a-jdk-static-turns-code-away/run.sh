#!/bin/sh
# Once a library has only read a static of String's through Unsafe, the shared code from before is gone for good.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Peek.java"
set -- -Dsun.misc.unsafe.memory.access=allow -cp classes Peek

# The seeder does all that the instances do, and is just as hot after the read as before it.
seed "$@" 30000000 reads 4000

is_cold() { "$launcher" explain --pid "$pid" Peek.weigh >explained 2>&1 && grep -q 'an entry waits' explained; }

method=Peek.weigh
for mode in idles reads; do
  : >installs.log
  rm -f input
  mkfifo input
  "$launcher" java -- $jvm -Xlog:nmethod+install:file=installs.log:none:filecount=0 \
    "$@" 20 "$mode" 0 <input >out 2>err &
  pid=$!
  exec 9>input
  await_code
  has_code || broken "no cached code: $(cat err)"
  printf x >&9
  sleep 6
  grep -q 'done' out || broken "$(cat out err)"
  echo "Peek.weigh is kept waiting by nothing" | tee expected >got
  if is_cold; then sed -n 's/^ *\(an entry waits\|here,\)/\1/p' explained >got; fi
  grep -q Peek.weigh explained || broken "$(cat explained)"
  exec 9>&-
  wait "$pid"
  compare "an instance that $mode"
  [ "$wrong$mode" != 1idles ] || broken "the control failed: $(cat report)"
done
finish
