#!/bin/sh
# If a name has addresses of both families and the nodes answer only over IPv6, "members" finds no node.
# shellcheck source=/dev/null
. "$(dirname "$0")/../../lib/clients/private.sh"
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
