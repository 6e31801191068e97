#!/bin/sh
# Fetches, feeds, revocations or starts are late while five busy nodes are killed, paused, cut off and replaced.
exec "$(dirname "$0")/../../lib/cluster/run.sh" "${1:?usage: run.sh FLEETWARM_LAUNCHER}" 5 302 kill pause partition new_members
