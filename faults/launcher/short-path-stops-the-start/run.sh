#!/bin/sh
# The service does not start if PATH lacks readlink or uname, which plain java does not need.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
env PATH="$bin" java $jvm -jar app.jar >/dev/null 2>&1 || broken "plain java fails too"

try "control: PATH has the JDK and /usr/bin" env PATH="$bin:/usr/bin:/bin" "$installed/fleetwarm" java -- $jvm -jar app.jar
end_of_control
try "PATH has only the JDK" env PATH="$bin" "$installed/fleetwarm" java -- $jvm -jar app.jar
try "PATH has only bin/java and the JDK" env PATH="$installed/bin:$bin" java $jvm -jar app.jar
finish
