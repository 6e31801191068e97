#!/bin/sh
# On one core, an instance must not spend its start on tripwires while the cache brings nothing. With code it needs them.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Waits.java"
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../../lib/start-delay" python3 "$here/case.py" "$launcher" "$bin/java" "$port" 1
