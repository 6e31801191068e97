#!/bin/sh
# If the agent is named without heap.so and another agent retransforms it, that call throws, or the service's shutdown hooks are lost.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/named.sh"
compile classes "$here"/../retransformer-loses-the-services-hooks/*.java "$here/OneByOne.java"
printf 'Premain-Class: Weaver\nCan-Retransform-Classes: true\n' >manifest
"$bin/jar" cfm weaver.jar manifest -C classes Weaver.class

# weave TITLE ARGUMENT...
weave() {
  title=$1
  shift
  set -- -javaagent:weaver.jar -cp classes "$@"
  plain "$@"
  grep -q written expected || broken "$(cat expected expected.err)"
  named "$agent=--auto-seed" "$heap_library" "$@"
  cmp -s expected got || broken "the control failed: $(cat got got.err)"
  compare "control: $title, with heap.so"
  named "$agent=--auto-seed" "$@"
  compare "$title, without heap.so"
}
weave "one class at a time" OneByOne
weave "all classes in one call" Ledger loaded
finish
