#!/bin/sh
# The fault of mutual-recursion-overflows-after-reinstall shows again where stacks are not doubled, which could hide it.
. "$(dirname "$0")/../../lib/usual-stacks.sh"
exec "$(dirname "$0")/../mutual-recursion-overflows-after-reinstall/run.sh" "$@"
