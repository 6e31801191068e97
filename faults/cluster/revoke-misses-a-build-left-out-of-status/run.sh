#!/bin/sh
# Once a service's notes pass 2 MiB, revoke NAME exits with 0 but skips that release's less used build, whose code is still served.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
