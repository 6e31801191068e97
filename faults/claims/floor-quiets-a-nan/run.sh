#!/bin/sh
# In shared code Math.floor changes the bits of a signalling NaN, which a fresh JVM returns as it is.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Readings.java"
seed -cp classes Readings 30000000 0

plain -cp classes Readings 20 7ff80000000007a2
warm Readings.floor -cp classes Readings 20 7ff80000000007a2
control "with a quiet NaN"

plain -cp classes Readings 20 7ff00000000007a2
warm Readings.floor -cp classes Readings 20 7ff00000000007a2
compare "a signalling NaN in the 21st call"
finish
