#!/bin/sh
# C2 crashes a seeder when it compiles a method with an array parameter whose elements' class is not loaded.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Search.java"

seeder() {
  timeout 100 "$launcher" java --seed --name case -- $jvm "$@" </dev/null >all 2>got.err
  status=$?
  {
    grep -v '^#\|^\[' all
    grep -m1 '^# V ' all | sed 's/\[.*\]//'
    echo "exit $status"
  } >got
}

plain -cp classes Search
grep -q '^exit 0' expected || broken "plain java failed: $(cat expected)"
seeder -cp classes Search loaded
cmp -s expected got || broken "the control failed: $(cat got got.err)"
compare "control: the class is loaded"
seeder -XX:ObjectAlignmentInBytes=16 -cp classes Search
compare "the class is not loaded"
finish
