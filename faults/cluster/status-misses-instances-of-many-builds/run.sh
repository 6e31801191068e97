#!/bin/sh
# Past 1,024 running builds at a node, status leaves out their instances, with no warning. About 1 minute.
here=$(cd "$(dirname "$0")" && pwd)
# shellcheck source=/dev/null
. "$here/../../lib/nodes.sh"
start_nodes 1
# shellcheck disable=SC2154
run_case "$here/Case.java" "$home/fleetwarm"
