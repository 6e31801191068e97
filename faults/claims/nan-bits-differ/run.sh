#!/bin/sh
# Where two different NaNs meet, a fresh instance's result has other bits than plain java's.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Series.java"
seed -cp classes Series 3000000 2

plain -cp classes Series 20 2
warm Series.scale -cp classes Series 20 2
control "with one NaN"

plain -cp classes Series 20 NaN
warm Series.scale -cp classes Series 20 NaN
compare "two NaNs in the 21st call"
finish
