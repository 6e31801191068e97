#!/bin/sh
# Where the service's JVM is a container's first process, each probe that runs as plain java leaves it a zombie for good.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
cat >Service.java <<'END'
import java.nio.file.*;

public class Service {
  public static void main(String[] a) throws Exception {
    Files.createFile(Path.of("up"));
    for (int i = 0; i < 600 && !Files.exists(Path.of("stop")); i++) Thread.sleep(100);
    System.out.println(ProcessHandle.current().children().count() + " children");
  }
}
END
compile classes Service.java
unshare -Urpf --mount-proc true || broken "it needs user namespaces"

# container PRELOAD PROBES_OPTION: ten probes enter the container, as with "docker exec".
container() {
  rm -f up stop
  unshare -Urpf --mount-proc --kill-child env "LD_PRELOAD=$1" "$bin/java" $jvm -cp classes Service </dev/null >got 2>got.err &
  outer=$! tries=0
  until [ -e up ]; do
    [ $((tries += 1)) -lt 200 ] || {
      end_children KILL "$outer"
      broken "$(cat got.err)"
    }
    sleep 0.1
  done
  first=$(pgrep -P "$outer")
  for _ in 1 2 3 4 5 6 7 8 9 10; do
    nsenter -t "$first" -U -p -m -w --preserve-credentials env "LD_PRELOAD=$1" "$bin/java" $jvm "$2" -jar app.jar </dev/null >probe.out 2>&1 ||
      {
        end_children KILL "$outer"
        broken "$(cat probe.out)"
      }
  done
  sleep 3
  # shellcheck disable=SC2009
  zombies=$(ps -o stat= --ppid "$first" | grep -c Z)
  : >stop
  wait "$outer"
  echo "$zombies zombies" >>got
}

printf '0 children\n0 zombies\n' >expected
# Any cause of a plain start will do. The usual one is a JDK 17 or 21.
cause=-XX:ReservedCodeCacheSize=8m
container '' $cause
compare 'control: without fleetwarm'
container "$installed/lib/libfleetwarm.so" -XX:ReservedCodeCacheSize=64m
compare 'control: probes that fleetwarm serves'
end_of_control
container "$installed/lib/libfleetwarm.so" $cause
compare 'probes that run as plain java'
FLEETWARM_OPTIONS='--seed --name v1 --program Other' container "$installed/lib/libfleetwarm.so" $cause
compare "probes that have a seeder's options"
finish
