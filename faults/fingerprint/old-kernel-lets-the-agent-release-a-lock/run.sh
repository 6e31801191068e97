#!/bin/sh
# Where unshare and close_range are refused, a service loses a lock that it takes just before the agent closes that jar.
# It filters only its own children.
. "$(dirname "$0")/../../lib/common.sh"
locker=$here/../fingerprint-can-release-a-lock
compile classes "$locker/Locker.java"
gcc -shared -fPIC -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" -o ask.so "$locker/ask.c" || broken "gcc failed"
gcc -o refusing "$here/refusing.c" || broken "gcc failed"
"$bin/jar" cf one.jar -C classes .
mkdir plugins
for i in $(seq 300); do cp one.jar "plugins/$i.jar"; done

# lock COMMAND...
lock() {
  ./refusing "$@" $jvm --enable-native-access=ALL-UNNAMED -cp classes Locker 2>err
  echo "exit $?"
}
lock "$bin/java" >expected
grep -qx 'locks lost: 0' expected || broken "$(cat expected err)"
lock "$launcher" java -- >got
cmp -s expected got || broken "the control failed: $(cat got err)"
compare "control: the jars are no part of the build"
for i in 1 2 3 4 5 6 7 8 9 10; do
  lock "$launcher" java --code plugins -- >got
  cmp -s expected got || break
done
grep -q 'could release its file locks' err || echo "it does not say why it takes no code: $(cat err)" >>got
compare "--code names them, start $i"
finish
