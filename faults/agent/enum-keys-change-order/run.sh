#!/bin/sh
# The agent links on its own thread what main would have, so main draws other identity hashes.
# Any agent or -Xshare:off changes their order too, so the reference here is an empty cache.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Palette.java"
instance - -cp classes Palette 20
cp got expected
instance - -cp classes Palette 20
cmp -s got expected || broken "two starts on an empty cache differ"
seed -cp classes Palette 20000
instance - -cp classes Palette 20
compare "with a seeded cache against an empty one"
finish
