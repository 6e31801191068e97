#!/bin/sh
# A seeder that fails undoes the work of another seeder of its name, which ended well, so await fails.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
cat >Job.java <<'END'
public class Job {
  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public static void main(String[] a) throws Exception {
    long sum = 0;
    var enough = new java.io.File(a[1]);
    for (long end = System.nanoTime() + 2_000_000_000L; System.nanoTime() < end || !enough.exists(); )
      for (int i = 0; i < 1_000_000; i++) sum += mix(i) & 1;
    System.in.read();
    System.exit(Integer.parseInt(a[0]));
  }
}
END

# pair NAME STATUS: one seeder works and waits. A later one ends well, and then the first with STATUS.
pair() {
  echo "class Of_$1 {}" >Mark.java
  compile "$1" Job.java Mark.java
  until [ -e "$1.go" ] || [ ! -d "$work" ]; do sleep 0.2; done |
    "$launcher" java --seed --batch --name "$1" -- $jvm -cp "$1" Job "$2" "$1.enough" >"$1.log" 2>&1 &
  other=$! seeder=$!
  until_said "$1" '[1-9][0-9]* entries'
  touch "$1.enough"
  "$launcher" java --seed --batch --name "$1" -- $jvm -cp "$1" Job 0 "$1.enough" </dev/null >good.log 2>&1 || broken "$(cat good.log)"
  touch "$1.go"
  wait $other
  "$launcher" await --name "$1" --timeout 3s >await.out 2>&1
  echo "exit $?" >got
  compare "the other seeder exits with $2: $(cat await.out)"
}
echo 'exit 0' >expected
pair control 0
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
pair failing 1
finish
