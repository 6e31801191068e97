#!/bin/sh
# Classes that are found through an empty entry of the class path are not in the fingerprint.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
unset CLASSPATH
write_service v1 1
write_service v2 2
mkdir library && echo 'class Library {}' >Library.java && compile library Library.java
"$bin/jar" cf library.jar -C library .

two_builds 'control: -cp .' v1 v2 -- $jvm -cp . Main || broken "the control failed"
two_builds '-cp "$CLASSPATH:library.jar", with CLASSPATH unset' v1 v2 -- $jvm -cp :../library.jar Main || wrong=1
exit "$wrong"
