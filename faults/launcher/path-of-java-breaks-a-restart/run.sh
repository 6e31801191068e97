#!/bin/sh
# Through bin/java on PATH, the JDK's whole path takes the place of "java", and can take a command line past 4 KiB.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
compile classes "$here/../added-word-breaks-a-restart/Main.java"

# both LENGTH: that of the command line.
both() {
  rest="java -Dpadding= -cp classes Main list"
  set -- "$1" "-Dpadding=$(head -c $(($1 - ${#rest})) /dev/zero | tr '\0' a)" -cp classes Main list
  length=$1
  shift
  PATH=$bin:$PATH java "$@" </dev/null >expected 2>&1 || broken "$(cat expected)"
  echo "exit 0" >>expected
  try "$length bytes" env PATH="$installed/bin:$bin:$PATH" java "$@"
}

both 3900
end_of_control
both 4090
finish
