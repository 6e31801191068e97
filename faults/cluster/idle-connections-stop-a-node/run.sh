#!/bin/sh
# Connections that send nothing use up the descriptors that a node's store needs, and the node exits.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/operator" exec python3 "$here/case.py" "$@"
