#!/bin/sh
# In shared code the InternalError of a read from a truncated mapped file escapes the handler around the read, and ends a fresh instance.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Records.java"
seed -cp classes Records 3000000 keep

plain -cp classes Records 20 keep
warm_and_judged Records.offset Records.peek 'has called FileChannel.map' -cp classes Records 20 keep
control "with the file left whole"

plain -cp classes Records 20 cut
grep -q '^exit 0' expected || broken "plain java fails too: $(cat expected.err)"
warm_and_judged Records.offset Records.peek 'has called FileChannel.map' -cp classes Records 20 cut
compare "the file is cut short before the 21st read"
finish
