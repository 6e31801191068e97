#!/bin/sh
# The fault of static-search-overflows-a-recursion shows again where stacks are not doubled, which could hide it.
. "$(dirname "$0")/../../lib/usual-stacks.sh"
exec "$(dirname "$0")/../static-search-overflows-a-recursion/run.sh" "$@"
