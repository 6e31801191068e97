#!/bin/sh
# The agent may load only the JDK's usual classes and those in unusual.txt, and its own classes may bring no word that can name a method.
# shellcheck disable=SC2034,SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Idle.java"
echo 'Premain-Class: Idle' >manifest
"$bin/jar" cfm idle.jar manifest -C classes .
jvm="$jvm -Xlog:class+load:file=classes.log:none:filecount=0 -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Idle::tally -cp idle.jar"
method=Idle.tally
export LC_ALL=C

# Lists the JDK's classes in the JVM $pid, and its words that start as a method's name does.
look() {
  "$bin/jcmd" "$pid" VM.symboltable -verbose | sed -n 's/^[0-9]* [0-9]*: \([a-z][A-Za-z0-9_]*\)$/\1/p' | sort -u >"$1.words"
  sed -n 's/^\([^ /]*\) source: .*/\1/p' classes.log | grep -Ev '^(fleetwarm|org)\.' | sort -u >"$1.classes"
  grep -qx tally "$1.words"
}

mkfifo empty.input
"$bin/java" $jvm -javaagent:idle.jar Idle 100 <empty.input >empty.out &
pid=$!
exec 8>empty.input
until grep -qs idle empty.out || ! kill -0 "$pid" 2>/dev/null; do sleep 0.1; done
look empty || broken "no words in the JVM with an empty agent"
exec 8>&-
wait "$pid"

# With no archived objects, as under ZGC, a JVM without an agent boots its modules in another way.
"$bin/java" $jvm --dry-run Idle || broken "plain java does not start"
sed -n 's/^\([^ /]*\) source: .*/\1/p' classes.log >plain.classes

# The JDK's makers list there what nearly every program loads.
tr / . <"$JAVA_HOME/lib/classlist" | sort -u - empty.classes plain.classes "$here/unusual.txt" >allowed
! is_jdk_21 || sort -uo allowed allowed "$here/unusual-in-21.txt"

is_looked_at() { "$launcher" explain --pid "$pid" "$method" >explained 2>&1 && { has_code || grep -q 'is published' explained; } && look ours; }

check() {
  instance_until is_looked_at Idle "$2"
  # The agent's class loader has the name "fleetwarm".
  comm -13 empty.classes ours.classes | xargs "$bin/javap" -p -v | sed -n 's/.* = Utf8  *//p; $a fleetwarm' | sort -u - empty.words >jdk.words
  {
    comm -13 allowed ours.classes
    comm -13 jdk.words ours.words
  } >got
  : >expected
  compare "$1"
}

export FLEETWARM_OPTIONS=--seed
check "a seeder" 30000000
unset FLEETWARM_OPTIONS
check "an instance" 100
finish
