#!/bin/sh
# If JDK_JAVA_OPTIONS names the agent in an @ file, a child JVM takes --seed, --name and --stats for its own.
. "$(dirname "$0")/../../lib/common.sh"
installed=${launcher%/*}
if [ -f "$installed/pom.xml" ]; then installed=$installed/target/fleetwarm; fi
cat >Parent.java <<'END'
import java.io.File;

public class Parent {
  public static void main(String[] a) throws Exception {
    if (a.length > 0) {
      Thread.sleep(1000);
      return;
    }
    String java = System.getProperty("java.home") + "/bin/java";
    new ProcessBuilder(java, "-XX:+UseSerialGC", "-Xmx64m", "-cp", "classes", "Parent", "child").inheritIO().start().waitFor();
    System.out.println(new File("stats.json").exists() ? "the child wrote --stats" : "the child left --stats alone");
  }
}
END
compile classes Parent.java
options="-agentlib:instrument=$installed/lib/hotspot/agent.jar=--seed;--name=v1;--stats=stats.json"
echo "\"$options\"" >fleetwarm.options
echo 'the child left --stats alone' >expected

try() {
  rm -f stats.json
  JDK_JAVA_OPTIONS="'@$installed/conf/java.options' $2" timeout 100 "$bin/java" $jvm -cp classes Parent >got 2>got.err
  compare "$1"
}

try 'control: the options stand in the variable' "'$options'"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report got.err)"
try 'the options stand in a file' @fleetwarm.options
finish
