#!/bin/sh
# A finished seeder tells the nodes so again as it exits, so after a purge and a restart the empty build counts as seeded, and no new instance seeds.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
