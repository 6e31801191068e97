#!/bin/sh
# A reader learns from an entry whether a setting has chosen the usual field for a static updater.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/secrets.sh"
compile classes "$here/Counter.java"

# found FIELD FLAG: seeds the build that the flag makes, and prints what a reader finds about the updater's offset.
found() {
  export FIELD="$1"
  seed "$2" -XX:CompileCommand=quiet '-XX:CompileCommand=dontinline,Counter::*' -cp classes Counter
  entry Counter.read | grep -o 'CHOSEN.offset is [0-9]*' | sort -u
}

found first -XX:ObjectAlignmentInBytes=8 >expected
found first -XX:ObjectAlignmentInBytes=16 >got
cmp -s expected got || broken "the control differs: $(cat expected got)"
compare "control: the same setting"
found second -XX:ObjectAlignmentInBytes=32 >got
compare "another setting"
finish
