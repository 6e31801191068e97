#!/bin/sh
# One request of under 1 MiB that a service checks with String.matches ends the whole server.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
guest classes "$here/Names.java"
guest driver "$here/../../lib/small/Driver.java"
for length in 100 1048000; do
  {
    head -c $length /dev/zero | tr '\0' a
    printf '\nnext-request\n'
  } >requests
  "$bin/java" -cp driver:classes Driver Names <requests >expected
  served -cp classes Names >got
  # The stack's depth may differ, so either answer will do.
  sed -i '1s/^\(valid\|too long\)$/valid, or too long/' expected got
  [ $length != 100 ] || cmp -s expected got || broken "the control differs: $(cat got)"
  compare "a body of $length bytes"
done
finish
