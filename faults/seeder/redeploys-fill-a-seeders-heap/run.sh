#!/bin/sh
# A seeder remembers the classes and methods of every plugin that is gone, in the service's heap.
# shellcheck disable=SC2016
. "$(dirname "$0")/../../lib/common.sh"
export FLEETWARM_OPTIONS='--plugin-path plugin'
{
  echo 'public class Rules implements java.util.function.IntUnaryOperator {'
  seq 100 | sed 's/.*/static class R& { static int f(int x) { return x % 3 == 0 ? x * & : x + 1; } }/'
  echo "public int applyAsInt(int x) { return $(seq 100 | sed 's/.*/R&.f(x) +/') 0; } }"
} >Rules.java
compile plugin Rules.java
compile classes "$here/Host.java"
# A given threshold keeps the seeder from holding C2 back.
seed -XX:Tier4InvocationThreshold=5000 -XX:CompileCommand=quiet '-XX:CompileCommand=dontinline,Rules*::f' \
  -Xlog:nmethod+install:file=installs.log:none:filecount=0 -cp classes Host

count() { awk -v name="fleetwarm.hotspot.$2" '$4 == name { count = $2 } END { print count + 0 }' "$1"; }
for kind in vm.VmClass 'heritage.ProfileWriter$Code'; do
  before=$(count before "$kind") after=$(count after "$kind")
  [ "$before" -gt 2000 ] || broken "it never had many of $kind: $(cat seeder.out)"
  echo "$kind: $before with all plugins, and $after with one"
  [ "$after" -lt $((before * 3 / 4)) ] || wrong=1
done
finish
