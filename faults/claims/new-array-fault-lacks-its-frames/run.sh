#!/bin/sh
# A fresh instance's first exception from Array.newInstance lacks the top frame of plain java's trace.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Buffers.java"
seed -cp classes Buffers 40000 3
plain -cp classes Buffers 20 3
warm Buffers.make -cp classes Buffers 20 3
control "with a good length"

plain -cp classes Buffers 20 -1
warm Buffers.make -cp classes Buffers 20 -1
compare "a negative length"
finish
