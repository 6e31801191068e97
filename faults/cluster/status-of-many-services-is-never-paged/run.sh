#!/bin/sh
# Once all services' builds together take over 16 MiB of a status, the fleet key's status, revoke, retire and expire fail, and ask for no pages.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
