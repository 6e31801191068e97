#!/bin/sh
# One hot method whose name and signature have over 4,096 characters fails every seeder's await, though all other code is saved.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
