#!/bin/sh
# A whole copy is put in the place of the manifest, and a crash just after the next flush loses the store.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
