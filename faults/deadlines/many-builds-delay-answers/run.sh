#!/bin/sh
# Beside one idle instance on each of 2,000 builds, fetches and the feed take over 2 s.
here=$(cd "$(dirname "$0")" && pwd)
# shellcheck source=/dev/null
. "$here/../../lib/nodes.sh"
start_nodes 1
run_case "$here/Case.java" 2000 3200
