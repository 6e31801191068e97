#!/bin/sh
# A warm client with no name saves code after a retire without its traits, so the pin of its release does not hold that build.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
