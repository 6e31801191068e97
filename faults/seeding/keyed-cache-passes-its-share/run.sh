#!/bin/sh
# What a KeyedCache holds of code and keys that nobody has asked for passes an eighth of the heap.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/../../lib/clients/Keyed.java" "$here/Engine.java"
engine() { "$bin/java" $jvm "-Xmx$1" -cp "$api:classes" Engine "$2" >got 2>err || broken "$(cat err)"; }
engine 512m seed
engine 512m read
echo 'within its share true, left out false, right true' >expected
cmp -s expected got || broken "the control failed: $(cat got)"
compare "control: 12 MB of code, and a heap of 512"
engine 64m read
echo 'within its share true, left out true, right true' >expected
compare "a heap of 64"
finish
