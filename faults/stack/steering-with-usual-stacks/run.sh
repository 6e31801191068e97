#!/bin/sh
# The fault of steering-overflows-the-seeders-stack shows again where stacks are not doubled, which could hide it.
. "$(dirname "$0")/../../lib/usual-stacks.sh"
exec "$(dirname "$0")/../steering-overflows-the-seeders-stack/run.sh" "$@"
