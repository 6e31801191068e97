#!/bin/sh
# Shared code with large frames overflows a stack that is not doubled, in four shapes of recursion that the interpreter serves.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
. "$here/../../lib/large-frames.sh"
compile classes "$here/Cycles.java" "$worker" "$here/../largest-frames-stay-cold/Tall.java"
jvm="$jvm -XX:CompileCommand=dontinline,Cycles::forth -XX:CompileCommand=dontinline,Cycles::back"
jvm="$jvm -XX:CompileCommand=inline,Tall::outer -XX:CompileCommand=inline,Tall::inner -XX:CompileCommand=dontinline,Tall::far"
jvm="$jvm -XX:CompileCommand=dontinline,Cycles\$FinalStep::walk"

# try KIND LENGTH METHOD
try() {
  plain -Xint -cp classes Cycles "$1" 3 "$2"
  grep -q signed expected || broken "$1: the interpreter overflows too"
  seed -cp classes Cycles "$1" 1000000 10
  require_large_frame "$3"
  warm "$3" -cp classes Cycles "$1" 3 "$2"
  compare "$1, with a chain of $2"
}

try direct 7700 Cycles.direct
try unseen 7700 Cycles.back
try inherited 7700 "Cycles\$Step.walk"
try final 4200 "Cycles\$FinalStep.walk"
finish
