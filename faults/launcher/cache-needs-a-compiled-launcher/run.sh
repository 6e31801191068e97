#!/bin/sh
# Where the compiled launcher cannot run, the scripts in lib/portable do not start a cache, a guest or a service.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
mkdir portable && cp -R "$installed/conf" "$installed"/lib/portable/* portable && ln -s "$installed/lib" portable
: >portable/class-data # So that no start makes an archive of classes in the background.

portable/fleetwarm cluster --nodes 1 --port $((port + 200)) --data other >other.log 2>&1 &
other=$!
until grep -qsw ready other.log || ! kill -0 $other 2>/dev/null; do sleep 0.1; done
portable/fleetwarm status --cache 127.0.0.1:$((port + 200)) >>report 2>&1 || wrong=1
kill $other
wait $other

compile guest --release 17 Hello.java
try 'a guest' portable/fleetwarm run -cp guest Hello
compile classes "$here/../../lib/launcher/Show.java"
set -- $jvm -cp classes Show home java PATH
export home=mine java=mine PATH="$work/portable/bin:$bin:$PATH"
plain "$@"
try 'fleetwarm java' portable/fleetwarm java --name v1 -- "$@"
grep -q 'running as plain java' got.err || { echo "it does not say that it runs plain" >>report && wrong=1; }
try 'under bash, as in a checkout' env UID=5 SHELLOPTS=posix POSIXLY_CORRECT=1 bash -p portable/fleetwarm java -- "$@"
try 'the same, in its usual mode' bash -p portable/fleetwarm java -- "$@"
try 'java on PATH' java "$@"
try JAVA_HOME env JAVA_HOME="$work/portable" FLEETWARM_JAVA_HOME="$JAVA_HOME" portable/bin/java "$@"
finish
