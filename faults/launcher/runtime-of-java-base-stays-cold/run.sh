#!/bin/sh
# A runtime that jlink has made of java.base alone runs as plain java, for want of java.instrument.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
. "$here/../../lib/service.sh"
service Main
"$bin/jlink" --add-modules java.base --output image >jlink.log 2>&1 || broken "$(cat jlink.log)"
[ ! -e image/lib/libinstrument.so ] || broken "the runtime has java.instrument"
export JAVA_HOME="$work/image"
bin=$JAVA_HOME/bin
try_to_seed -jar Main.jar
if grep 'plain java' seeder.out; then exit 1; fi
plain -jar Main.jar
warm Main.mix -jar Main.jar
compare "an instance with shared code"
finish
