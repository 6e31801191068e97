#!/bin/sh
# Packs that fit one at a time, but are begun together, fill the room for packs and never finish; no build boots meanwhile.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
