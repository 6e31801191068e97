#!/bin/sh
# A seeder's probe is cold, so C2 takes all hot methods first, and a JVM whose C2 stays busy for a minute gives up seeding.
# The case judges by the order of compiles, so it need not take that minute.
# shellcheck disable=SC2086
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Main.java"
mkfifo input
: >compiled.log

# One thread of C2, and low thresholds, which fill its queue from the JVM's first moments.
"$launcher" java --seed -- $jvm -XX:CICompilerCount=2 -XX:CompileThresholdScaling=0.01 \
  -Xlog:jit+compilation=debug:file=compiled.log:none:filecount=0 -cp classes Main <input >out 2>&1 &
pid=$!
exec 9>input
probe=' 4  *fleetwarm.*Subject::answer'
until grep -q "$probe" compiled.log || grep -q 'not seeding' out; do
  kill -0 $pid || broken "it has ended: $(cat out)"
  sleep 0.1
done
exec 9>&-
wait $pid
echo "exit $?" >got
grep 'not seeding' out >>got

# A compile gets its number as it joins the queue, and its line as it leaves it.
id=$(grep -m1 "$probe" compiled.log | awk '{print $1}')
sed "/$probe/q" compiled.log | grep -E '^ *[0-9]+ [ %s!b]* 4 ' |
  awk -v id="${id:-0}" '$1 > id {n++} END {print n + 0, "later compiles of C2 went first"}' >>got
printf 'exit 0\n0 later compiles of C2 went first\n' >expected
compare 'a seeder whose C2 is busy'
finish
