#!/bin/sh
# Nodes that refuse every instance for lack of room, and are not ready, still report ready 1, so FleetwarmCacheIsDown stays silent.
: "${PROMTOOL:=${XDG_CACHE_HOME:-$HOME/.cache}/fleetwarm-tests/prometheus/usr/bin/promtool}"
export PROMTOOL
[ -x "$PROMTOOL" ] || {
  echo "the case could not run: PROMTOOL must name Prometheus's promtool"
  exit 2
}
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/cluster exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
