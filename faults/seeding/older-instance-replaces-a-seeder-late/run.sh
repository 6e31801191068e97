#!/bin/sh
# Once the instances are some minutes old, a killed seeder's place stays vacant for a minute or more, and not for 15 s.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
