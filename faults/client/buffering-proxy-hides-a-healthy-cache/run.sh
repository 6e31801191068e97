#!/bin/sh
# Behind an HTTP proxy that buffers answers, as nginx does by default, an idle instance keeps taking a healthy cache for unreachable.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator:$here/../../lib/proxies exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
