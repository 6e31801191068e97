#!/bin/sh
# A seeder runs the Vector API's loops without vector instructions for good: many times slower, and with other numbers than plain java's.
. "$(dirname "$0")/../../lib/common.sh"
vector=--add-modules=jdk.incubator.vector
compile classes $vector "$here/Scores.java"
LIMIT=170 plain $vector -cp classes Scores
grep -q registers expected || broken "plain java has no vector code: $(cat expected expected.err)"
echo "plain java: $(tail -n 1 expected.err)"

# seeder OPTION...
seeder() {
  timeout 170 "$launcher" java --seed "$@" -- $jvm $vector -cp classes Scores </dev/null >got 2>got.err
  echo "exit $?" >>got
  echo "a seeder with $*: $(tail -n 1 got.err)"
}

seeder --public '*'
cmp -s expected got || broken "the control failed: $(cat got got.err)"
compare "control: every static is public"
seeder --name case
compare "a seeder with the defaults"
finish
