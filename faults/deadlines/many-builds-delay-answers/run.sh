#!/bin/sh
# Beside one idle instance on each of 2,000 builds, fetches and the feed take over 2 s.
# BUILDS, ENTRIES and NODES change the size; NODE_CORES and CLIENT_CORES pin the processes.
here=$(cd "$(dirname "$0")" && pwd)
# shellcheck source=/dev/null
. "$here/../../lib/nodes.sh"
start_nodes "${NODES:-1}"
run_case "$here/Case.java" "${BUILDS:-2000}" "${ENTRIES:-3200}"
