#!/bin/sh
# A seeder clears a cell of a type profile while a thread of the service is paused in updating it, which leaves a bad class pointer and a crash.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
command -v gdb >/dev/null || broken "it needs gdb"
compile classes "$here/Race.java"
python3 "$here/pause.py" "$launcher" "$bin/java" $apis
