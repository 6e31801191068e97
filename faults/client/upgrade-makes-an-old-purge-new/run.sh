#!/bin/sh
# An upgraded node dates an earlier release's purge at its own start, so a seeder that began after the purge loses its code and fails await.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B -u "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
