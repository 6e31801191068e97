#!/bin/sh
# If a KeyedCache's load throws an AssertionError for cached bytes, each get of that key throws, and it is never compiled.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/Engine.java" "$here/../../lib/clients/Keyed.java"
engine() { "$bin/java" $jvm -cp "$api:classes" Engine "$@" 2>err; }
engine old seed >seeder.out || broken "$(cat err)"
printf 'new\nnew\n' >expected
engine new assertion >got
compare "load throws an AssertionError"
engine new exception >got
cmp -s expected got || broken "the control with an IllegalStateException failed: $(cat got err)"
finish
