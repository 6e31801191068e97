#!/bin/sh
# A service that locks its own jar to keep a second copy out loses the lock, so both copies run.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
compile classes "$here/Single.java"
"$bin/jar" cfe single.jar Single -C classes .

# two FILE COMMAND...: the first copy runs under COMMAND, and the second under plain java.
two() {
  file=$1
  shift
  : >first.out
  "$@" $jvm -jar single.jar "$file" 600000 </dev/null >first.out 2>first.err &
  first=$!
  until grep -q running first.out; do
    kill -0 $first || broken "$(cat first.err)"
    sleep 0.1
  done
  if [ "$1" = "$launcher" ]; then await_cache $first; fi
  echo "first: $(cat first.out), second: $("$bin/java" $jvm -jar single.jar "$file" 0)"
  kill $first
  wait $first
}

two single.jar "$bin/java" >expected
grep -q another expected || broken "locks do not work here"
two other.lock "$launcher" java --metrics "$metrics" -- >got
cmp -s expected got || broken "the control failed: $(cat got)"
compare "control: it locks another file"
for try in 1 2 3; do
  two single.jar "$launcher" java --metrics "$metrics" -- >got
  compare "it locks its jar, try $try"
done
finish
