#!/bin/sh
# With --auto-seed and no fitting AOT cache, an instance that keeps making and dropping classes writes ever more into its --aot folder.
. "$(dirname "$0")/../../lib/common.sh"
unset CLASSPATH
cat >Main.java <<'END'
public class Main extends ClassLoader {
  public static void main(String[] a) throws Exception {
    String rule = new String(Main.class.getResourceAsStream("Rule100000.class").readAllBytes(), "ISO-8859-1");
    for (int i = 100_001; i < 140_000; i++) {
      byte[] bytes = rule.replace("Rule100000", "Rule" + i).getBytes("ISO-8859-1");
      new Main().defineClass(null, bytes, 0, bytes.length, Main.class.getProtectionDomain());
    }
  }
}

class Rule100000 {}
END
compile classes Main.java
"$bin/jar" cfe app.jar Main -C classes .
echo "the folder has less than 1 MB" >expected

# try FOLDER OPTION...: it has no cache, so it is not chosen to seed.
try() {
  mkdir "$1"
  FLEETWARM_CACHE='' "$launcher" java --aot "$@" -- $jvm -jar app.jar </dev/null >start.log 2>&1 || broken "$(cat start.log)"
  bytes=$(du -sb "$1" | cut -f1)
  if [ "$bytes" -lt 1000000 ]; then cat expected; else echo "the folder has $bytes bytes"; fi >got
  compare "$*"
}
try control
[ "$wrong" = 0 ] || broken "$(cat report)"
try instance --auto-seed
finish
