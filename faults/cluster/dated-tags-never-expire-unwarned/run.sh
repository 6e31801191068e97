#!/bin/sh
# Releases with tags such as 20270110-3f2a9c1 never expire, also with a service's key if a launcher starts them, and "expire" does not warn.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
