#!/bin/sh
# The builds of one release on the small runtime of 160ad050 and on a later one count as two releases, so "expire" takes the newest after a rollback, and "revoke" misses a build.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
