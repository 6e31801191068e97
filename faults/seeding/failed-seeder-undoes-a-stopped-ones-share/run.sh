#!/bin/sh
# A seeder that fails takes back the 95% of another seeder of its name, which was stopped by a signal, so await fails.
. "$(dirname "$0")/../../lib/common.sh"
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT
cat >Job.java <<'END'
import java.io.File;

/** Works until the file a[1] exists, and exits with a[0] once the file a[2] does. */
public class Job {
  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public static void main(String[] a) throws Exception {
    long sum = 0;
    while (!new File(a[1]).exists()) for (int i = 0; i < 1_000_000; i++) sum += mix(i) & 1;
    while (!new File(a[2]).exists()) Thread.sleep(100);
    System.exit(Integer.parseInt(a[0]));
  }
}
END

# reaches NAME PERCENT
reaches() {
  deadline=$(($(date +%s) + 120))
  until "$launcher" await --name "$1" --percent "$2" --timeout 0s >await.out 2>&1; do
    [ "$(date +%s)" -lt $deadline ] || broken "$(cat await.out)"
    sleep 0.5
  done
}

# pair NAME ENDING: one seeder works and waits. A later one matures and gets SIGTERM. Then the first fails, or is killed.
pair() {
  echo "class Of_$1 {}" >Mark.java
  compile "$1" Job.java Mark.java
  "$launcher" java --seed --name "$1" -- $jvm -cp "$1" Job 1 "$1.enough" "$1.fail" </dev/null >"$1.log" 2>&1 &
  other=$! started=$!
  reaches "$1" 5
  touch "$1.enough"
  "$launcher" java --seed --name "$1" -- $jvm -cp "$1" Job 0 never never </dev/null >good.log 2>&1 &
  good=$! started="$started $!"
  sleep 10
  reaches "$1" 95
  kill $good
  wait $good
  if [ "$2" = fails ]; then touch "$1.fail"; else kill -KILL $other; fi
  wait $other
  started=''
  "$launcher" await --name "$1" --timeout 0s >await.out 2>&1
  echo "exit $?" >got
  compare "the other seeder $2: $(cat await.out)"
}
echo 'exit 0' >expected
pair control 'is killed'
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
pair failing fails
finish
