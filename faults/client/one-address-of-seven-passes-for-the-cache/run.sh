#!/bin/sh
# While six of seven given nodes hang, a new client saves in a cluster of three at the seventh address, and the cache never gets the entry.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
