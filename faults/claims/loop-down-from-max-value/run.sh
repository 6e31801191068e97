#!/bin/sh
# Graal's partial unrolling moves the limit by a stride, and misses that MAX_VALUE wraps around.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Countdown.java"
seed -cp classes Countdown 20000 only
plain -cp classes Countdown 200000
instance Countdown.ofInts -cp classes Countdown 20
compare "a loop from MAX_VALUE down to MAX_VALUE"
finish
