#!/bin/sh
# An idle seeder matures, and await exits with 0, if its JVM is not dumpable, as when java has a capability or cannot be read.
. "$(dirname "$0")/../../lib/common.sh"
[ "$(id -u)" = 0 ] || broken "it needs root"
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
installed=${launcher%/*}
if [ -f "$installed/pom.xml" ]; then installed=$installed/target/fleetwarm; fi
cp -r "$installed" fleetwarm

mkdir -p jdk/bin
ln -s "$JAVA_HOME/lib" "$JAVA_HOME/conf" "$JAVA_HOME/release" jdk
cp "$bin/java" jdk/bin
for name in idle busy; do
  echo "class Of_$name {}" >Mark.java
  compile $name "$here/Api.java" Mark.java
done
chmod -R a+rX .
chmod 711 jdk/bin/java
sleep 1
next=$((port + 199))
for name in idle busy; do
  next=$((next + 1))
  JAVA_HOME=$work/jdk setpriv --reuid 65534 --regid 65534 --clear-groups \
    fleetwarm/fleetwarm java --seed --name $name -- $jvm -cp $name Api $next </dev/null >$name.log 2>&1 &
  started="$started $!"
done
python3 "$here/../await-counts-each-way-of-input/load.py" tcp $next &
started="$started $!"

# Both sweep alike, so by now the idle one would have made progress too.
"$launcher" await --name busy --percent 25 --timeout 240s >await.out 2>&1 ||
  broken "the control, which gets requests, failed: $(cat await.out busy.log)"
"$launcher" await --name idle --percent 1 --timeout 0s >await.out 2>&1
echo "exit $?" >got
grep -q 'entries are saved' await.out || broken "$(cat await.out idle.log)"
echo "exit 1" >expected
compare "with no traffic: $(cat await.out)"
finish
