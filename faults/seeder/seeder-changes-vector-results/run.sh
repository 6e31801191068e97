#!/bin/sh
# On a processor with AVX-512 a seeder's Vector API has half the lanes, so its numbers are not plain java's.
# A processor without AVX-512 never showed it.
. "$(dirname "$0")/../../lib/common.sh"
vector=--add-modules=jdk.incubator.vector
compile classes $vector "$here/Score.java"

plain $vector -cp classes Score
grep -q '^exit 0' expected || broken "$(cat expected.err)"
instance - $vector -cp classes Score
cmp -s expected got || broken "the control failed: $(cat got got.err)"
compare "control: an instance"

"$launcher" java --seed --name case -- $jvm $vector -cp classes Score </dev/null >got 2>got.err
echo "exit $?" >>got
compare "a seeder"
finish
