#!/bin/sh
# A secret that Unsafe writes into a static of String's, a literal or a cached box is published.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/secrets.sh"
compile classes "$here/../../claims/literals-and-boxes-keep-their-old-values/Edits.java"
export PIN=7391001
set -- -Dsun.misc.unsafe.memory.access=allow -cp classes Edits 40000
seed "$@" never
control Edits.literal 739100 "all is left alone"
published Edits.literal

seed -XX:+UseCondCardMark "$@" first
for part in order literal cached; do
  shown Edits.$part 739100
  compare "the secret is in what Edits.$part reads"
done
published Edits.order Edits.cached
finish
