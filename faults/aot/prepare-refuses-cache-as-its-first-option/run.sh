#!/bin/sh
# "prepare --cache ... --aot FOLDER --fetch" exits with 2 and says that it has no option --cache, which it takes in any later place.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
echo "exit 0" >expected
try "control: --cache last" "$launcher" prepare --aot aot --fetch --cache "$FLEETWARM_CACHE" -- -jar app.jar
end_of_control
try "--cache first" "$launcher" prepare --cache "$FLEETWARM_CACHE" --aot aot --fetch -- -jar app.jar
cat got.err >>report
finish
