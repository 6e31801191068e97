#!/bin/sh
# revoke of an AOT cache exits with 0 while an instance of 5a990681 that is in touch with the nodes runs from that file.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
