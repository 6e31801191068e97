#!/bin/sh
# After a save that timed out, the next one passes although the build was retired between the two.
PYTHONPATH=$(dirname "$0")/../../lib/engines exec python3 -B -u "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
