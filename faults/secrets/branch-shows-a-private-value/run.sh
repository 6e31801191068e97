#!/bin/sh
# A reader learns a bit of a secret from which methods have an entry, without a look at their code.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/secrets.sh"
compile classes "$here/Gate.java"

# shared PIN WAY FLAG: seeds the build that the flag makes, and tells which of the two methods a reader finds in it.
shared() {
  export PIN="$1"
  seed "$3" -XX:CompileCommand=quiet '-XX:CompileCommand=dontinline,Gate::*' -cp classes Gate "$2"
  published "Gate.$2"
  for method in odd even; do
    entry Gate.$method >entry.txt
    if grep -q '^routine' entry.txt; then echo "a reader finds Gate.$method"; fi
  done
}

shared 7391001 callingBoth -XX:ObjectAlignmentInBytes=8 >expected
shared 7391002 callingBoth -XX:ObjectAlignmentInBytes=16 >got
cmp -s expected got || broken "the control differs: $(cat expected got)"
compare "control: two secrets that decide no branch"
shared 7391001 branching -XX:ObjectAlignmentInBytes=32 >expected
shared 7391002 branching -XX:ObjectAlignmentInBytes=64 >got
compare "two secrets that decide a branch"
finish
