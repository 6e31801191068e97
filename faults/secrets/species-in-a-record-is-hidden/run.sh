#!/bin/sh
# A seeder loses the Vector API's instructions for good, and gives other numbers, if other hot code reads the record that holds the species.
. "$(dirname "$0")/../../lib/common.sh"
vector=--add-modules=jdk.incubator.vector
compile classes $vector "$here/Scores.java"
LIMIT=170 plain $vector -cp classes Scores 50000000
grep -q registers expected || broken "plain java has no vector code: $(cat expected expected.err)"
echo "plain java: $(tail -n 1 expected.err)"

# seeder CALLS
seeder() {
  timeout 170 "$launcher" java --seed --name case -- $jvm $vector -cp classes Scores "$1" </dev/null >got 2>got.err
  echo "exit $?" >>got
  echo "a seeder with $1 other reads: $(tail -n 1 got.err)"
}

seeder 0
cmp -s expected got || broken "the control failed: $(cat got got.err)"
compare "control: only the vector loop reads the record"
seeder 50000000
compare "another hot method reads its width"
finish
