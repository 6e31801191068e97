#!/bin/sh
# The fault of caught-faults-overflow-the-stack shows again where stacks are not doubled, which could hide it.
. "$(dirname "$0")/../../lib/usual-stacks.sh"
exec "$(dirname "$0")/../caught-faults-overflow-the-stack/run.sh" "$@"
