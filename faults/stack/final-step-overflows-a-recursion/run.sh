#!/bin/sh
# A final class's method that calls itself through method references is shared with its large frame, so a fresh instance overflows the stack.
. "$(dirname "$0")/../../lib/common.sh"
depth=4200
. "$here/try.sh"

sed 's/final class Step/class Step/' "$here/Steps.java" >Steps.java
try Steps.java
control "where the class is not final"
try "$here/Steps.java"
compare "the fourth request has a chain of 4,200"
finish
