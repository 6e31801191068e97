#!/bin/sh
# Graal drops an array that is never used, and the test of its largest length with it. C2 keeps that.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Room.java"
seed -cp classes Room 20000
plain -Xbatch -cp classes Room 2000000
instance Room.reserve -cp classes Room 20
compare "an array of Integer.MAX_VALUE bytes"
finish
