#!/bin/sh
# After one StackOverflowError within KeyedCache.get, nothing is saved any more, and the publisher fills the heap with copies of one publish.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/Engine.java" "$here/../../lib/clients/Keyed.java"
engine() { timeout 50 "$bin/java" -XX:+UseG1GC -Xmx64m -Xss256k -cp "$api:classes" Engine "$@" 2>err; }
printf 'a plain query is saved\nhalf the heap is free\n' >expected
engine 1000 >got
cmp -s expected got || broken "the control with stack to spare failed: $(cat got err)"
for try in 1 2 3; do
  engine 0 >got
  compare "try $try: $(head -3 err)"
  [ "$wrong" = 0 ] || break
done
finish
