#!/bin/sh
# A fresh instance's first exception from Unsafe.allocateInstance lacks the top frame of plain java's trace.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Maker.java"
plain -cp classes Maker 20 Draft
instance - -cp classes Maker 20 Draft
control "with an empty cache"
seed -cp classes Maker 3000000 Order

plain -cp classes Maker 20 Draft
warm Maker.make -cp classes Maker 20 Draft
compare "the 21st call, for an abstract class"
finish
