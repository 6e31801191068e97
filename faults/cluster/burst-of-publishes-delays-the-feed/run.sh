#!/bin/sh
# When many seeders send their queues at once, as after a partition, that build's feed is many seconds late.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
