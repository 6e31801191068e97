#!/bin/sh
# A fresh instance's OutOfMemoryError from Arrays.copyOf lacks the top frame of plain java's trace.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Growth.java"
seed -cp classes Growth 400000 3
plain -cp classes Growth 20 3
warm Growth.grow -cp classes Growth 20 3
control "with a length that fits"

plain -cp classes Growth 20 1000000000
warm Growth.grow -cp classes Growth 20 1000000000
compare "a length that does not fit"
finish
