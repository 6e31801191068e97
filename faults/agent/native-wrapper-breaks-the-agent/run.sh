#!/bin/sh
# Another agent wraps native methods, the agent's own too, and the agent then writes behind a method that is not native.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
compile classes "$here/Wrapper.java"
printf 'Premain-Class: Wrapper\nCan-Set-Native-Method-Prefix: true\n' >manifest
"$bin/jar" cfm wrapper.jar manifest -C classes .
seed -javaagent:wrapper.jar=idle -cp wrapper.jar Wrapper 30000000

for option in idle wrapping; do
  plain -javaagent:wrapper.jar=$option -cp wrapper.jar Wrapper 20
  echo "Wrapper.price had cached code" >>expected
  instance Wrapper.price -javaagent:wrapper.jar=$option -cp wrapper.jar Wrapper 20 >code
  cat code >>got
  compare "the other agent is $option ($(head -1 got.err))"
  [ "$wrong$option" != 1idle ] || broken "the control failed: $(cat report)"
done
finish
