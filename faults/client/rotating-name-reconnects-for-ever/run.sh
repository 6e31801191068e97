#!/bin/sh
# If the name server rotates the addresses of the cache's name, an idle client reconnects many times a second.
# shellcheck source=/dev/null
. "$(dirname "$0")/../../lib/clients/private.sh"
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
