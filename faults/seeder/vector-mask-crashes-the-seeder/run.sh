#!/bin/sh
# A seeder whose service counts the lanes of a vector mask dies of a SIGSEGV in C2.
. "$(dirname "$0")/../../lib/common.sh"
vector=--add-modules=jdk.incubator.vector
compile classes $vector "$here/Lines.java"

# both KIND
both() {
  plain $vector -cp classes Lines "$1"
  grep -q '^exit 0' expected || broken "$(cat expected expected.err)"
  timeout 150 "$launcher" java --seed --name case -- $jvm $vector -cp classes Lines "$1" </dev/null >got 2>got.err
  echo "exit $?" >>got
}

both bytes
cmp -s expected got || broken "the control failed: $(cat got got.err)"
compare "control: a seeder that counts byte by byte"
both masks
compare "a seeder that counts with masks"
finish
