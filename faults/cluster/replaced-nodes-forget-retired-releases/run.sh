#!/bin/sh
# Once each node has been replaced, a rollback to an expired release with another heap size makes expire drop the service's newest release.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B -u "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
