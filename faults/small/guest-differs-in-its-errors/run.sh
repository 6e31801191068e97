#!/bin/sh
# A guest differs from plain java in exceptions' messages, in where a missing class shows, and in when memory runs out.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
guest classes "$here/Errors.java"
rm classes/Gone.class
both() {
  "$bin/java" -XX:+UseSerialGC -Xmx64m -cp classes Errors "$1" >expected 2>&1
  FLEETWARM_JAVA_OPTS=-Xmx64m "$launcher" run -cp classes Errors "$1" >got 2>got.err
  compare "$1"
}
both control
[ $wrong = 0 ] || broken "the control differs: $(cat got got.err)"
both message
both missing
both memory
for names in -g -g:none; do
  guest classes "$names" "$here/Messages.java"
  "$bin/java" -cp classes Messages 0 >expected
  for rounds in 0 20000; do
    "$launcher" run -cp classes Messages $rounds >got 2>got.err
    compare "javac $names, after $rounds sound rounds"
  done
done
finish
