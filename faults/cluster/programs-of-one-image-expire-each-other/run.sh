#!/bin/sh
# A server and a worker that one launcher starts from one image have one name, and "expire" drops the server's only build.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
