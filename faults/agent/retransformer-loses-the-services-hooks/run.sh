#!/bin/sh
# An agent that retransforms loaded classes gets ours too. With --auto-seed, the service's shutdown hooks are then lost, and it exits with 0.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
compile classes "$here/Ledger.java" "$here/Weaver.java"
printf 'Premain-Class: Weaver\nCan-Retransform-Classes: true\n' >manifest
"$bin/jar" cfm weaver.jar manifest -C classes Weaver.class

# weave new|loaded
weave() {
  set -- -javaagent:weaver.jar -cp classes Ledger "$1"
  plain "$@"
  grep -q written expected || broken "$(cat expected expected.err)"
  sleep 3 | timeout 50 "$launcher" java --auto-seed -- $jvm "$@" >got 2>got.err
  echo "exit $?" >>got
}

weave new
cmp -s expected got || broken "the control failed: $(cat got got.err)"
compare 'control: it weaves only classes that load later'
weave loaded
compare 'it weaves the loaded classes too'
finish
