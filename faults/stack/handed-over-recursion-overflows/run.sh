#!/bin/sh
# A recursion that fits the stack only in C2's code overflows when it is handed over, as C1's frames are larger.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Deep.java"
jvm="$jvm -cp classes"
seed Deep 100 1
plain Deep 28000 3
grep -q 'no overflow' expected || broken "plain java gave $(cat expected)"
LIMIT=200 instance Deep.walk Deep 28000 40 >had
has_code || broken "$(cat had got.err)"
compare "a chain of 28,000"
finish
