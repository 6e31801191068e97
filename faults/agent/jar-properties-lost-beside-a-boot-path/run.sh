#!/bin/sh
# Beside a native agent or -Xbootclasspath/a, a property for jars that main sets is lost.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Version.java"
"$bin/jar" cf boot.jar javac.log

both() {
  plain "$@" -cp classes Version
  instance - "$@" -cp classes Version
  compare "$*"
}

both -Dcontrol
[ "$wrong" = 0 ] || broken "the control failed: $(cat report got.err)"
both -Xbootclasspath/a:boot.jar
if grep -q 'plain java' got.err; then broken "$(cat got.err)"; fi
both -agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:0
finish
