#!/bin/sh
# With -XX:UseSSE=2, a JVM that may seed prints a warning about UseAVX that plain java does not.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
"$bin/java" $jvm -XX:UseSSE=2 -jar app.jar >expected 2>&1
"$launcher" java --auto-seed -- $jvm -XX:UseSSE=2 -jar app.jar 2>&1 | grep -v ^fleetwarm: >got
compare -XX:UseSSE=2
finish
