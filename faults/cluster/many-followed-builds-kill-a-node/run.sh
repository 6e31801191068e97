#!/bin/sh
# With one idle instance on each of 2,000 builds, a node reloads all their reports at every beat, and dies of a full heap.
# About 5 minutes. BUILDS, ENTRIES and NODES change the size; NODE_CORES and CLIENT_CORES pin the processes.
here=$(cd "$(dirname "$0")" && pwd)
# shellcheck source=/dev/null
. "$here/../../lib/nodes.sh"
start_nodes "${NODES:-1}"
run_case "$here/Case.java" "${BUILDS:-2000}" "${ENTRIES:-3200}"
