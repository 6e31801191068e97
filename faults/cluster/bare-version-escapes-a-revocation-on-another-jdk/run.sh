#!/bin/sh
# A release that is named 'v42' under its service's key is served again after 'revoke v42', on a JDK with a module of its own.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
