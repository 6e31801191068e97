#!/bin/sh
# The agent still loads some of the JDK's plain classes before main, so a transformer that is added later never sees them.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Late.java"
echo 'Premain-Class: Late' >manifest
"$bin/jar" cfm late.jar manifest -C classes .
jvm="$jvm -javaagent:late.jar -cp late.jar"

plain Late java.util.concurrent.Phaser
instance - Late java.util.concurrent.Phaser
control "with a class that the agent does not use"

plain Late java.util.TreeSet
grep -q true expected || broken "plain java gave $(cat expected expected.err)"
instance - Late java.util.TreeSet
compare "a class that it uses"
finish
