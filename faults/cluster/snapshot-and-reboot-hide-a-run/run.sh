#!/bin/sh
# A node starts while it is cut off, and then goes back to a snapshot of its last clean stop on a rebooted machine. Who asked it is forgotten.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/../snapshot-hides-a-run-that-no-peer-saw/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}" --reboot
