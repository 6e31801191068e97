#!/bin/sh
# An OutOfMemoryError from Arrays.copyOf lacks its top frame if C2 has removed an object that the caller still needs.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
sed 's/return Arrays.copyOf(names, length);/int[] size = {length}; Object[] copy = Arrays.copyOf(names, length); return size[0] < 0 ? null : copy;/' \
  "$here/../full-heap-trace-lacks-its-frames/Growth.java" >Growth.java
compile classes Growth.java
seed -cp classes Growth 400000 3
plain -cp classes Growth 20 3
warm Growth.grow -cp classes Growth 20 3
control "with a length that fits"
plain -cp classes Growth 20 1000000000
warm Growth.grow -cp classes Growth 20 1000000000
compare "a length that does not fit"
finish
