#!/bin/sh
# A node whose disk hangs answers no fetch or poll, but says 200 on /ready for as long as it hangs.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
