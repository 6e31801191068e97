#!/bin/sh
# A seeder that ends well just after a short cut exits with 0, but await fails, if another seeder started and failed during the cut.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
guest classes "$here/Till.java"
python3 "$here/case.py" "$launcher" $((${FIRST_PORT:-18700} + 196))
