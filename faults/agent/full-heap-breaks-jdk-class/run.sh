#!/bin/sh
# If the heap is nearly full when a node first answers, the agent fails in a JDK class's initializer, and the service can never use AES.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Full.java"
python3 "$here/late_cache.py" "$launcher" "$bin/java" "$port"
