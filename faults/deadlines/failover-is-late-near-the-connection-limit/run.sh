#!/bin/sh
# When two of five nodes die, their followers wait over 2 s at the others, which are nearly full.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
