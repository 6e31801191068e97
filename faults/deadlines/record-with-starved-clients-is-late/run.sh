#!/bin/sh
# Feeds are late in a change of members, if the JVM with all clients weighs as much as any other process.
exec "$(dirname "$0")/../../lib/cluster/run.sh" "${1:?usage: run.sh FLEETWARM_LAUNCHER}" 5 302 new_members
