#!/bin/sh
# Identity hashes differ from plain java's, so output that depends on them does too.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Hashes.java"
plain -cp classes Hashes
mv expected first
plain -cp classes Hashes
cmp -s first expected || broken "plain java does not repeat its own hash"
instance - -cp classes Hashes
compare "the first hash in main, with an empty cache"
finish
