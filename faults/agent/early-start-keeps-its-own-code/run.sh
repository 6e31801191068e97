#!/bin/sh
# An instance that is still warming itself up when the entries come keeps its own C2 code, and ends with a slow mixture.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/waves.sh"
compile classes -cp classes "$here/Early.java"
# One compile of wave 0 keeps C2's one thread for good.
echo '[{match: "Waves::w0m1", c2: {RepeatCompilation: 2000000000}}]' >stall
jvm="$jvm -XX:CICompilerCount=2 -XX:+UnlockDiagnosticVMOptions -XX:-DisplayVMOutput -XX:CompilerDirectivesFile=stall"
jvm="$jvm -XX:CompileCommand=exclude,Early::main"

has_answered() { [ "$(wc -l <"$who.out")" -ge "$(wc -l <"$who.asked")" ]; }
ask() {
  echo "$1" | tee -a "$who.asked" >"$who.in"
  await "an answer to $1" has_answered
}
# runs METHOD: whether C2's code for it came from the cache, or else from the JVM.
runs() { grep -F "(4) $1(" "$who.log" | grep -q 'entry point'; }
has_own() { ask "$1" && grep -qF "(4) $2(" "$who.log"; }
is_stalled() { ask '0 6000' && "$bin/jcmd" "$pid" Compiler.queue | sed '/^$/q' | grep -q ' 4  *Waves::w0m1'; }
is_behind() { ask '2 6000' && [ "$("$bin/jcmd" "$pid" Compiler.queue | grep -c ' 4  *Waves::w2m')" -gt 20 ]; }
start() {
  who=$1
  mkfifo "$who.in"
  : >"$who.out"
  "$launcher" java -- $jvm "-Xlog:nmethod+install:file=$who.log:none:filecount=0" Early 0<>"$who.in" >"$who.out" 2>"$who.err" &
  pid=$!
  await "its own code" has_own 's 2000' Early.total
}

trap 'end_children KILL ${warm-} ${early-}; end_children TERM "$node"; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
start warm
warm=$pid
start early
early=$pid
await "C2's stall" is_stalled
await "C2's queue" is_behind

printf 's 20000\n1 30000\n' | "$launcher" java --seed --batch -- $jvm Early >seeder.out 2>&1 ||
  broken "the seeder failed: $(cat seeder.out)"

has_the_entry() { "$launcher" explain --pid "$pid" Early.total >explained 2>&1 && ! grep -q 'supplied no entr' explained; }
for who in warm early; do
  if [ $who = warm ]; then pid=$warm; else pid=$early; fi
  await "the entry" has_the_entry
  # Once a method that is first called now has its code, that entry has had its turn.
  ask '1 20'
  await "code for a method with few calls" runs Waves.w1m1
  if runs Early.total; then echo "$who: cached code"; else echo "$who: its own code"; fi
done >got
printf 'warm: its own code\nearly: cached code\n' >expected
compare "a method that C2 had compiled"

ask 'l 1'
ask 'l -1'
"$bin/java" $jvm -Xss16m -Xint Early <early.asked >expected
cp early.out got
compare "the early start's answers, which end with a deep recursion that meets a trap"
finish
