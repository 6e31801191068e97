#!/bin/sh
# With idle instances of more builds than it keeps packs for, a node reloads all their reports at every beat, and dies of a full heap.
# The heap is smaller than the default, and so the fleet. deadlines/many-builds-delay-answers has both in full.
here=$(cd "$(dirname "$0")" && pwd)
# shellcheck source=/dev/null
. "$here/../../lib/nodes.sh"
export FLEETWARM_JAVA_OPTS=-Xmx128m
start_nodes 1
run_case "$here/Case.java"
