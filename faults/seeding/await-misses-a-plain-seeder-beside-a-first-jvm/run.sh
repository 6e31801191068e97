#!/bin/sh
# Where a container's first process is a JVM, such as a CI agent, a seeder that runs as plain java does not tell await, which waits for its timeout.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
cat >Runner.java <<'END'
public class Runner {
  public static void main(String[] a) throws Exception {
    new ProcessBuilder(a).inheritIO().start().waitFor();
  }
}
END
compile classes Runner.java
unshare -Urpf --mount-proc true || broken "it needs user namespaces"
# Any cause of a plain start will do.
cat >pipeline <<END
FLEETWARM_OPTIONS="--seed --batch --name \$1 --run \$1 --program app.jar" "$installed/bin/java" $jvm -XX:ReservedCodeCacheSize=8m -jar app.jar
"$launcher" await --name "\$1" --run "\$1" --timeout 20s >told 2>&1
exit 0
END
echo 'await gives the cause' >expected

# container NAME FIRST_PROCESS...
container() {
  name=$1
  shift
  unshare -Urpf --mount-proc --kill-child "$@" pipeline "$name" </dev/null >got.err 2>&1
  grep -q 'running as plain java' got.err || broken "$(cat got.err)"
  if grep -q 'code cache' told; then cp expected got; else cp told got; fi
  compare "$name"
}
container control-under-a-shell sh
end_of_control
container under-a-jvm "$bin/java" -cp classes Runner sh
finish
