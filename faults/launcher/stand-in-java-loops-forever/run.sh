#!/bin/sh
# bin/java spins forever, with no message, if the java that it finds is a stand-in too.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
for copy in old new; do
  mkdir -p $copy/lib
  cp -R "$installed/fleetwarm" "$installed/bin" "$installed/conf" $copy
  cp -R "$installed/lib/hotspot" "$installed"/lib/instance.* $copy/lib
done

try 'control: one installation on PATH' env -u JAVA_HOME PATH="$work/new/bin:$bin:$PATH" java $jvm -jar app.jar
end_of_control
try 'two installations on PATH' env -u JAVA_HOME PATH="$work/new/bin:$work/old/bin:$bin:$PATH" java $jvm -jar app.jar
# What "FLEETWARM_JAVA_HOME=$JAVA_HOME JAVA_HOME=/opt/fleetwarm" leaves if a profile runs it twice.
try 'JAVA_HOME and FLEETWARM_JAVA_HOME both name the installation' \
  env JAVA_HOME="$work/new" FLEETWARM_JAVA_HOME="$work/new" PATH="$bin:$PATH" "$work/new/bin/java" $jvm -jar app.jar
finish
