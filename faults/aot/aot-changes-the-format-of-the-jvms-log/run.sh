#!/bin/sh
# With --aot, a collector's log that JAVA_TOOL_OPTIONS sends to standard output loses its timestamps.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
log=-Xlog:gc:stdout:utctime
prepare -jar app1.jar
end_of_control

# try TITLE FOLDER VARIABLE OPTION...
try() {
  title=$1 folder=$2 variable=$3
  shift 3
  JAVA_TOOL_OPTIONS=$variable "$bin/java" $jvm "$@" -jar app1.jar 2>/dev/null | grep Using | tr 1-9 0 >expected
  JAVA_TOOL_OPTIONS=$variable "$launcher" java --aot "$folder" -- $jvm "$@" -jar app1.jar 2>/dev/null | grep Using | tr 1-9 0 >got
  [ -s expected ] || broken "plain java has no such log"
  compare "$title"
}
try "control: no AOT cache" none $log
try "control: on the command line" aot '' $log
end_of_control
try "in JAVA_TOOL_OPTIONS" aot $log
finish
