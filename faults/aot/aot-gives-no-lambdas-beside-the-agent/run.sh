#!/bin/sh
# Once fleetwarm's own agent has started, the JVM takes no lambda's class from the AOT cache.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
cat >Main.java <<'END'
public class Main {
  public static void main(String[] a) throws Exception {
    Thread.sleep(3000);
    java.util.function.Supplier<String> word = () -> "late";
    System.out.println(word.get());
  }
}
END
compile late Main.java
"$bin/jar" cfe late.jar Main -C late .
prepare -jar late.jar

# source_of_the_lambda TITLE COMMAND...
source_of_the_lambda() {
  what=$1
  shift
  "$@" $jvm -Xlog:class+load:file=loads.log::filecount=0 -jar late.jar </dev/null >start.log 2>&1 || broken "$(cat start.log)"
  if grep -q 'Main..Lambda.* source: shared objects file' loads.log; then echo "it comes from the cache"; else echo "it is made anew"; fi >got
  compare "$what"
}
echo "it comes from the cache" >expected
source_of_the_lambda "control: plain java with that file" "$bin/java" -XX:SharedArchiveFile=aot/fleetwarm.aot
end_of_control
source_of_the_lambda "a start with --aot" "$launcher" java --aot aot --
used_cache
finish
