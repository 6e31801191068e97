#!/bin/sh
# If a second store is lost while the first is being copied, both nodes say "recovering" for ever, and none asks for --accept-loss.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
