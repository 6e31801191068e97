#!/bin/sh
# Two services with the fleet key have the main class MainKt and the name "main", and "expire" drops the only build of one, with no warning.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
