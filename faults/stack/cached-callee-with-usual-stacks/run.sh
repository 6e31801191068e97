#!/bin/sh
# Where stacks are not doubled, cached code for its callee only still makes a recursion overflow.
. "$(dirname "$0")/../../lib/usual-stacks.sh"
exec "$(dirname "$0")/../cached-callee-overflows-a-recursion/run.sh" "$@"
