#!/bin/sh
# "revoke FINGERPRINT" exits with 0 and leaves the other builds of a release with no name alone, if that build has been retired.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here/../../lib/operator exec python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
