#!/bin/sh
# The manual sends a service with --limit-modules to --aot, but "prepare" runs that service and only then fails with the JVM's error.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
prepare -jar app1.jar
start "control: all modules" -jar app1.jar
used_cache
end_of_control
set -- --limit-modules java.base,java.instrument -jar app1.jar
prepare "$@"
start "limited modules" "$@"
if grep -q '^fee 1' prepare.log && [ ! -s aot/fleetwarm.aot ]; then
  echo "expected: a cache, or a refusal before the run; got: $(cat prepare.log)" >>report
  wrong=1
fi
finish
