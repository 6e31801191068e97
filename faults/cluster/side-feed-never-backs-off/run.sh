#!/bin/sh
# An instance that booted from a large pack asks every node four times a second for as long as no majority is up.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
