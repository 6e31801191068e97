#!/bin/sh
# Entries for an instance's lukewarm methods make it pass for an early start, so later ones replace the C2 code that it has long had.
. "$(dirname "$0")/../../lib/common.sh"
steps=$(for k in $(seq 40); do echo "x = x * $((2 * k + 1)) ^ x >>> $((k % 13 + 1));"; done)
group() {
  echo "class $1 {"
  for i in $(seq "$2"); do echo "static long step$i(long x) { x += $i; $steps return x; }"; done
  echo "static long all(long x) { $(seq -f 'x = step%g(x);' "$2") return x; } }"
}
{
  group First 1
  group Lukewarm 100
  group Hot 12
  group Last 1
} >Groups.java
compile classes "$here/Mix.java" Groups.java
jvm="$jvm -cp classes -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,*::all"
await() {
  tries=0
  until "$@"; do
    [ $((tries += 1)) -lt 1200 ] || broken "it never came to $*: $(cat got.err)"
    sleep 0.1
  done
}
# shellcheck disable=SC2317
is_warm() { [ "$(grep -c '(4) Hot.step' installs.log)" -ge 12 ] && grep -q ready got; }

seed Mix 50000 0 0 0
mkfifo input
: >installs.log
"$launcher" java -- $jvm -Xlog:nmethod+install:file=installs.log:none:filecount=0 Mix 5 1000 100000 5 <input >got 2>got.err &
exec 9>input
method=First.step1
await has_code
echo >&9
await is_warm
sleep 62 # A seeding that goes on within a minute may replace its code.
seed Mix 0 50000 0 0
method=Lukewarm.step100
await has_code
seed Mix 0 0 50000 0
seed Mix 0 0 0 50000
method=Last.step1
await has_code
exec 9>&-
wait $!
echo "0 of its own compiles were replaced" >expected
echo "$(grep -F ') Hot.step' installs.log | grep -c 'entry point') of its own compiles were replaced" >got
compare "a warm instance that started from a pack, while later seeders publish"
finish
