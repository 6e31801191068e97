#!/bin/sh
# Entries show a handle, an offset, a length or a class that a setting chose, or a getter has a private handle's users shared unfolded.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/secrets.sh"
compile classes "$here/Choices.java"
export PIN=7391001
seed -cp classes -Dfirst=12 Choices
for fact in 'named NAMED.offset is' 'fixed FIXED has' 'made MADE is an object of'; do
  entry "Choices.${fact%% *}" | grep -q "${fact#* }" || broken "no entry says that ${fact#* }"
done
for method in sized picked setting; do
  shown "Choices.$method" 'SIZED|PICKED|SETTING'
  compare "what Choices.$method reads"
  published "Choices.$method"
done
for method in getter chosen; do
  shown "Choices.$method" '^routine'
  compare "Choices.$method, whose handle a setting chose, is left to each JVM"
done
finish
