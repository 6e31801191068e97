#!/bin/sh
# The fault of reinstalled-code-overflows-the-stack shows again where stacks are not doubled, which could hide it.
. "$(dirname "$0")/../../lib/usual-stacks.sh"
exec "$(dirname "$0")/../reinstalled-code-overflows-the-stack/run.sh" "$@"
