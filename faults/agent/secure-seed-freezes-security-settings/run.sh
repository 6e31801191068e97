#!/bin/sh
# With java.util.secureRandomSeed the agent's random numbers start the JDK's security classes, so main's settings are lost.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../settings-made-in-main/Setup.java"
plain -cp classes Setup
instance - -cp classes Setup
compare "control: without the property"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"

plain -Djava.util.secureRandomSeed=true -cp classes Setup
instance - -Djava.util.secureRandomSeed=true -cp classes Setup
compare "with -Djava.util.secureRandomSeed=true"
finish
