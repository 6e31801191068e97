#!/bin/sh
# A seeder gives up if its service evaluates a Groovy text or runs ECJ, though it has loaded no file from outside its build.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
groovy=$HOME/.m2/repository/org/apache/groovy/groovy/4.0.28/groovy-4.0.28.jar
ecj=$HOME/.m2/repository/org/eclipse/jdt/ecj/3.43.0/ecj-3.43.0.jar
[ -f "$groovy" ] || mvn -q dependency:get -Dartifact=org.apache.groovy:groovy:4.0.28 >mvn.log 2>&1 || broken "$(cat mvn.log)"
[ -f "$ecj" ] || mvn -q dependency:get -Dartifact=org.eclipse.jdt:ecj:3.43.0 >mvn.log 2>&1 || broken "$(cat mvn.log)"
cat >Host.java <<'END'
import java.io.*;
import org.eclipse.jdt.core.compiler.batch.BatchCompiler;

public class Host {
  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public static void main(String[] a) throws Exception {
    PrintWriter log = new PrintWriter(System.err);
    System.out.println("it gives " + switch (a[0]) {
      case "text" -> new groovy.lang.GroovyShell().evaluate("1 < 2");
      case "file" -> new groovy.lang.GroovyShell().evaluate(new File("rule.groovy"));
      default -> BatchCompiler.compile("-21 -d none Rule.java", log, log, null);
    });
    long sum = 0;
    for (int i = 0; i < 3_000_000; i++) sum += mix(i) & 1;
    System.out.println(sum);
  }
}
END
echo 'public class Rule {}' >Rule.java
echo '1 < 2' >rule.groovy
compile classes -proc:none -cp "$groovy:$ecj" Host.java

# run NAME STATUS PATTERN
run() {
  start_seeder "$1" --batch -- $jvm -cp "classes:$groovy:$ecj" Host "$1"
  wait $seeder && grep -q 'it gives true' "$1.log" || broken "$(cat "$1.log")"
  gate_and_log "$@"
}
run text 0 'is seeded'
run ecj 0 'is seeded'
run file 1 'add --code /.*/rule.groovy,'
finish
