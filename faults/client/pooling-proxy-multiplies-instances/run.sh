#!/bin/sh
# Behind an HTTP proxy that pools its connections, revoke counts one instance several times.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator:$here/../../lib/proxies exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
