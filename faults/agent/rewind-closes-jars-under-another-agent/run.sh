#!/bin/sh
# Before main the agent closes the class path's jars while an earlier agent's thread reads them: "zip file closed".
. "$(dirname "$0")/../../lib/common.sh"
awk 'BEGIN {
  for (i = 0; i < 2000; i++) {
    printf "class Rule%d {", i
    for (j = 0; j < 60; j++) printf " static final int F%d = %d;", j, i * j
    print " }"
  }
}' >Rules.java
compile classes "$here/Early.java" Rules.java
echo 'Premain-Class: Early' >manifest
"$bin/jar" cfm early.jar manifest -C classes .

# starts COUNT OPTION COMMAND...: it is a race, so this prints each outcome of many starts once.
starts() {
  count=$1 option=$2
  shift 2
  for _ in $(seq "$count"); do
    JAVA_TOOL_OPTIONS=-javaagent:early.jar=$option "$@" -cp early.jar Early 2>>errors
  done | sort -u
}

starts 8 waits "$bin/java" >expected
starts 8 waits "$launcher" java -- >got
compare "control: premain waits for its thread"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"

starts 10 runs "$bin/java" >expected
starts 30 runs "$launcher" java -- >got
compare "the thread runs on"
finish
