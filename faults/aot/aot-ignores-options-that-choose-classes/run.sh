#!/bin/sh
# With --aot, the training run's classes run although an option of this start chooses others.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
"$bin/jar" -c -f multi.jar -e Main -C v1 . --release 25 -C v2 Fees.class

prepare -jar app1.jar
start 'control: the same options' -jar app1.jar
end_of_control
used_cache
start 'a hot fix on the boot class path' -Xbootclasspath/a:fees2.jar -jar app1.jar
prepare -jar multi.jar
start 'a multi-release jar, held to an older release' -Djdk.util.jar.version=17 -jar multi.jar
start 'multi-release jars turned off' -Djdk.util.jar.enableMultiRelease=false -jar multi.jar
finish
