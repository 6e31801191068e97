#!/bin/sh
# Releases with different code under one name such as shop-1.5.0-SNAPSHOT never expire, and "expire" exits with 0.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
