#!/bin/sh
# With --aot, a jar that is replaced between the launcher's check and the agent's start runs as a mix of old and new classes.
. "$(dirname "$0")/../../lib/common.sh"
unset CLASSPATH
cat >Main.java <<'END'
public class Main {
  public static void main(String[] a) {
    // The run that makes the cache does not load Taxes.
    if (a.length > 0) System.out.println("fees of release " + Fees.release() + ", taxes of release " + Taxes.release());
    else Fees.release();
  }
}
END
for n in 1 2; do
  for class in Fees Taxes; do echo "public class $class { static int release() { return $n; } }" >$class.java; done
  compile v$n Main.java Fees.java Taxes.java
  "$bin/jar" -c -0 --date 2020-01-01T00:00:00Z -e Main -f app$n.jar -C v$n .
done
deploy() { cp "app$1.jar" next.jar && mv next.jar app.jar; }
deploy 1
"$launcher" prepare --aot aot -- $jvm -jar app.jar </dev/null >prepare.log 2>&1 || broken "$(cat prepare.log)"

# start COMMAND: runs COMMAND as soon as the launcher has become the JVM.
start() {
  "$launcher" java --aot aot -- $jvm -Xlog:class+load:file=loads.log::filecount=0 -jar app.jar go </dev/null >got 2>got.err &
  service=$!
  until [ "$(readlink /proc/$service/exe)" = "$(readlink -f "$bin/java")" ] || ! kill -0 $service 2>/dev/null; do :; done
  kill -STOP $service
  $1
  kill -CONT $service
  wait $service
}
start :
grep -q 'Fees source: shared objects file' loads.log || broken "the cache was not used: $(cat got.err)"
echo 'fees of release 1, taxes of release 1' >expected
compare 'control: no deploy'
deploy 2
start :
echo 'fees of release 2, taxes of release 2' >expected
compare 'control: a deploy before the start'
[ "$wrong" = 0 ] || broken "a control failed: $(cat report)"

for round in 1 2 3; do
  deploy 1
  start 'deploy 2'
  # Plain java would run either release, whole.
  if grep -q 'release 1.*release 1' got; then cp got expected; else echo 'fees of release 2, taxes of release 2' >expected; fi
  compare "a deploy while the JVM starts, round $round. $(cat got.err)"
done
finish
