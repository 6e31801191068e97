#!/bin/sh
# While the agent waits for the disk to hash the build, the service gives its core to a busy neighbour at each report of the interpreter.
. "$(dirname "$0")/../../lib/common.sh"
{
  echo 'class Steps {'
  for i in $(seq 1500); do echo "static int step$i(int x) { return x * 31 + $i; }"; done
  echo "static int all(int x) { $(seq -f 'x = step%g(x);' 1500) return x; } }"
  echo 'class Unused {}'
} >Steps.java
compile classes "$here/Boot.java" Steps.java
jvm="$jvm -cp classes"
seed Boot 30000000
plain Boot 5

core=$(cut -d ' ' -f 39 /proc/self/stat) # Cases that ran at once would all meet on a fixed one.
mkfifo input
: >installs.log
python3 "$here/hold.py" classes/Unused.class "$core" &
holder=$!
await_file() {
  tries=0
  until [ -s "$1" ]; do
    [ $((tries += 1)) -lt 1200 ] || broken "nothing came in $1: $(cat got.err)"
    sleep 0.1
  done
}
await_file held
taskset -c "$core" "$launcher" java -- $jvm -Xlog:nmethod+install:file=installs.log:none:filecount=0 Boot 5 <input >got 2>got.err &
service=$!
exec 9>input
await_file asked
echo >&9
await_file got
end_children TERM "$holder"
method=Boot.mix tries=0
until has_code; do
  [ $((tries += 1)) -lt 1200 ] || broken "$method had no cached code: $(cat got.err)"
  sleep 0.1
done
exec 9>&-
wait "$service"
echo "exit $?" >>got
compare "a boot beside a busy neighbour, while a class that it does not need cannot be read"
cat got.err >>report
finish
