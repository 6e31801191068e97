#!/bin/sh
# K6: with BackgroundCompilation off for String's methods, a seeder's requests stall for ten seconds and more.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Busy.java"
blocking='-XX:CompileCommand=BackgroundCompilation,java.lang.String::*,false'
seeder() {
  timeout -s KILL 90 "$launcher" java --seed -- $jvm -XX:CompileCommand=quiet "$@" -cp classes Busy </dev/null >got 2>got.err
  echo "exit $?" >>got
}

plain -XX:CompileCommand=quiet "$blocking" -cp classes Busy
seeder
cmp -s expected got || broken "the control, without the option, differs: $(cat expected got got.err)"
seeder "$blocking"
cat got.err
compare "a seeder with $blocking"
finish
