#!/bin/sh
# Two services with the same jars share a folder. A revoke of its AOT cache exits with 0 while the second runs from it.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/carried.sh"
write_service classes 1
"$bin/jar" cfe app.jar Main -C classes .
for name in pay jobs; do "$launcher" keygen --service $name $name.key >said 2>&1 || broken "$(cat said)"; done
FLEETWARM_KEY_FILE=$work/pay.key
mkfifo input

# try SERVICE DAY: the jar's day makes it another file.
try() {
  touch -d "$2" app.jar
  "$launcher" java --seed --batch --aot "$1" -- $jvm -jar app.jar </dev/null >said 2>&1
  file=$(grep 'published the AOT cache' said | grep -oE '[0-9a-f]{64}') || broken "$(cat said)"
  "$launcher" java --key-file "$1.key" --aot "$1" --metrics "$metrics" -- $jvm -jar app.jar <input >start.log 2>&1 &
  instance=$!
  exec 8>input
  await_cache $instance
  "$launcher" revoke --timeout 0s "$file" >said 2>&1
  [ "$1" = jobs ] || await_fact [ ! -e pay/fleetwarm.aot ]
  "$launcher" revoke --timeout 4s "$file" >said 2>&1
  echo "status $?" >got
  if grep -q fleetwarm.aot /proc/$instance/maps; then echo "status 1"; else echo "status 0"; fi >expected
  compare "an instance of $1: $(cat said)"
  exec 8>&-
  wait $instance
}
try pay 2020-01-01
[ "$wrong" = 0 ] && grep -q 1 got || broken "the control failed: $(cat report)"
try jobs 2020-01-02
finish
