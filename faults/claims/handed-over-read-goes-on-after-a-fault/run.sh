#!/bin/sh
# A hand-over gives C1's code to a read that has run 20 times, which then goes on after a fault in a mapped file.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Copier.java"
jvm="$jvm -cp classes -Dsun.misc.unsafe.memory.access=allow -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Copier::copy"
seed Copier 400000
plain Copier 40 ''
grep -q 'after 0 steps' expected || broken "plain java gave $(cat expected expected.err)"
LIMIT=600 warm Copier.copy Copier 40 '(3) Copier.read('
grep -q '"handed_over": [1-9]' instance.json || broken "it did not hand over: $(cat got got.err)"
compare "a file that is cut short, after the hand-over"
finish
