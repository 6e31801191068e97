#!/bin/sh
# The dashboard or an alert does not parse, fires wrongly, or asks for a metric that real nodes and instances lack.
[ -x "${PROMTOOL-}" ] || {
  echo "the case could not run: PROMTOOL must name Prometheus's promtool"
  exit 2
}
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/fleet exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
