#!/bin/sh
# With --aot, a JVM that is given -Xshare:off or -Xshare:auto does not start.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
prepare -jar app1.jar
start 'control: no -Xshare' -jar app1.jar
used_cache
start 'control: -Xshare:on' -Xshare:on -jar app1.jar
end_of_control
start -Xshare:off -Xshare:off -jar app1.jar
export JAVA_TOOL_OPTIONS=-Xshare:auto
start JAVA_TOOL_OPTIONS=-Xshare:auto -jar app1.jar
finish
