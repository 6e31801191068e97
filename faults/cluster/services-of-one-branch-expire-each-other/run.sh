#!/bin/sh
# Two programs that one framework's launcher starts are both named "main", so "expire" takes the only build of one.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
