#!/bin/sh
# If a seeder with --batch has another JVM do the job and waits for it, await passes though none of the job's code is shared.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B -u "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
