#!/bin/sh
# A service that writes a log beside its class files and makes a Javassist proxy before a node answers stays cold.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
javassist=$HOME/.m2/repository/org/javassist/javassist/3.30.2-GA/javassist-3.30.2-GA.jar
[ -f "$javassist" ] || mvn -q dependency:get -Dartifact=org.javassist:javassist:3.30.2-GA >mvn.log 2>&1 || broken "$(cat mvn.log)"
cat >Main.java <<'END'
import java.lang.invoke.MethodHandles;
import java.nio.file.*;
import javassist.util.proxy.ProxyFactory;

public class Main {
  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public static void main(String[] a) throws Exception {
    Files.createTempFile(Path.of(a[0]), "service", ".log");
    ProxyFactory factory = new ProxyFactory();
    factory.setSuperclass(Main.class);
    System.out.println("made " + factory.createClass(MethodHandles.lookup()).getName());
    long sum = 0;
    for (int i = 0, n = Integer.parseInt(a[1]); i < n; i++) sum += mix(i) & 1;
    System.in.read();
  }
}
END
compile app -cp "$javassist" Main.java
mkdir logs
jvm="$jvm -cp app:$javassist"
method=Main.mix
sleep 1
seed Main logs 30000000

# is_warm TITLE FOLDER: the cache is down until the service has started, with its log in FOLDER.
is_warm() {
  end_children TERM "$node" && wait "$node" 2>/dev/null
  rm -f over && : >got && : >installs.log && : >node.log
  (until [ -e over ] || [ ! -d "$work" ]; do sleep 0.1; done) |
    timeout 100 "$launcher" java --metrics "$metrics" --stats instance.json -- $jvm \
      -Xlog:nmethod+install:file=installs.log:none:filecount=0 Main "$2" 5 >got 2>got.err &
  service=$!
  until grep -q made got || ! kill -0 $service 2>/dev/null; do sleep 0.1; done
  "$launcher" cluster --nodes 1 --port "$port" --data "data$try" >node.log 2>&1 &
  node=$!
  await_cache $service
  await_code
  : >over
  wait $service
  echo "== $1 ($(cat got))"
  echo "expected: warm 1, build $(statistic fingerprint seeder.json | cut -c1-12)"
  echo "got:      warm $(statistic warm instance.json), build $(statistic fingerprint instance.json | cut -c1-12)"
  [ "$(statistic warm instance.json)" = 1 ]
}

is_warm 'control: the log is elsewhere' logs || broken "the control failed"
is_warm 'the log is beside the classes' app || wrong=1
exit "$wrong"
