#!/bin/sh
# A method that calls itself through an interface that only its subclass names is shared with its large frame, so a fresh instance overflows the stack.
. "$(dirname "$0")/../../lib/common.sh"
depth=7700
. "$here/../final-step-overflows-a-recursion/try.sh"

sed 's/class Step {/class Step implements Link {/' "$here/Steps.java" >Steps.java
try Steps.java
control "with the interface on the method's own class"
try "$here/Steps.java"
compare "the fourth request has a chain of 7,700"
finish
