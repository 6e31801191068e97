#!/bin/sh
# Graal 25.0.3 infers a wrong range for x from x + a < x, if a has either sign but cannot be 0.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Walk.java"
seed -cp classes Walk 20000
plain -cp classes Walk 2000000
instance Walk.describe -cp classes Walk 20
compare "a step of -1 from -5"
finish
