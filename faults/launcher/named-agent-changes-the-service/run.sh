#!/bin/sh
# A JVM that still names agent.jar and heap.so, as earlier releases allowed, does not start, has another heap or threads of ours, or is not told.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
cat >Self.java <<'END'
public class Self {
  public static void main(String[] a) {
    System.out.println("heap: " + Runtime.getRuntime().maxMemory());
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("fleetwarm")) System.out.println(thread.getName());
    }
  }
}
END
compile classes Self.java
agent="-javaagent:$installed/lib/hotspot/agent.jar=--auto-seed;--name=v1"
files="@$installed/conf/java.options @$installed/conf/seeder.options @$installed/conf/profile.options"
plain -cp classes Self
echo 'it is told of LD_PRELOAD' >>expected
for options in "$agent" "$files $agent -agentpath:$installed/lib/hotspot/heap.so"; do
  JDK_JAVA_OPTIONS=$options timeout 60 "$bin/java" $jvm -cp classes Self </dev/null >got 2>got.err
  echo "exit $?" >>got
  if grep -q '^fleetwarm: .*LD_PRELOAD' got.err; then echo 'it is told of LD_PRELOAD' >>got; fi
  compare "$options"
done
finish
