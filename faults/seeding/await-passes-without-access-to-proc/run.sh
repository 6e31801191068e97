#!/bin/sh
# await is wrong for a seeder whose JVM is not dumpable, as when java has a capability or cannot be read.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
[ "$(id -u)" = 0 ] || broken "it needs root"
installed=${launcher%/*}
if [ -f "$installed/pom.xml" ]; then installed=$installed/target/fleetwarm; fi
cp -r "$installed" fleetwarm

mkdir -p jdk/bin
ln -s "$JAVA_HOME/lib" "$JAVA_HOME/conf" "$JAVA_HOME/release" jdk
cp "$bin/java" jdk/bin
compile classes "$here/../../lib/clients/Stepped.java"
chmod -R a+rX .
chmod 711 jdk/bin/java
sleep 1
JAVA_HOME=$work/jdk MARK=given setpriv --reuid 65534 --regid 65534 --clear-groups \
  fleetwarm/fleetwarm java --seed --name case --while "$(until_file traffic); [ \$MARK = given ]" -- \
  $jvm -cp classes Stepped serve </dev/null >case.log 2>&1 &
seeder=$! started=$!
until_said case 'seeder of'
gate "with no traffic" 1 'waits for' --name case --timeout 2s
: >traffic
gate "with traffic" 0 'is seeded' --name case --timeout 240s
finish
