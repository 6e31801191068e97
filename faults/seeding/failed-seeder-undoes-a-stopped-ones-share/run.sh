#!/bin/sh
# A seeder that fails undoes the work of another seeder of its name, which was stopped by a signal, so await fails.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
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

# pair NAME ENDING: one seeder works and waits. A later one is seeded and gets SIGTERM. Then the first fails, or is killed.
pair() {
  echo "class Of_$1 {}" >Mark.java
  compile "$1" Job.java Mark.java
  start_seeder "$1" --batch -- $jvm -cp "$1" Job 1 "$1.enough" "$1.fail"
  other=$seeder
  until_said "$1" '[1-9][0-9]* entries'
  touch "$1.enough"
  start_seeder "$1" --while true -- $jvm -cp "$1" Job 0 never never
  until_said "$1" 'is seeded'
  kill $seeder
  wait $seeder
  if [ "$2" = fails ]; then touch "$1.fail"; else kill -KILL $other; fi
  wait $other
  started=''
  gate "the other seeder $2" 0 'is seeded' --name "$1" --timeout 0s
}
pair control 'is killed'
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
pair failing fails
finish
