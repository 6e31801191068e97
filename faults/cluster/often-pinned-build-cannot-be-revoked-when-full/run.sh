#!/bin/sh
# On nearly full disks, a build that has been pinned over 512 times, as by an hourly job, can be neither revoked, unpinned nor retired.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
