#!/bin/sh
# The agents of 160ad050 and of today tell different codes for one Spring Boot jar, so an upgrade of the agent ends its release's revocation and pin, and a rollback gets the newest release expired.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
