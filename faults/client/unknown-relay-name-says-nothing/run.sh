#!/bin/sh
# An instance whose relay's name does not resolve reads from the nodes without saying so.
here=$(cd "$(dirname "$0")" && pwd)
# In a network of its own, no name server is asked.
PYTHONPATH=$here/../../lib/operator exec unshare -rn sh -c 'ip link set lo up || exit 2; exec "$@"' - \
  python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
