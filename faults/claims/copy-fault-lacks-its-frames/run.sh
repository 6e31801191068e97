#!/bin/sh
# A fresh instance's first exception from System.arraycopy or Arrays.copyOf lacks the top frames of plain java's trace.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Frames.java"
plain -cp classes Frames 20 bad
instance - -cp classes Frames 20 bad
control "with an empty cache"
seed_public -cp classes Frames 400000 good

plain -cp classes Frames 20 good
warm Frames.header -cp classes Frames 20 good
control "with good requests"

plain -cp classes Frames 20 bad
warm Frames.header -cp classes Frames 20 bad
compare "the first bad requests of an instance"
finish
