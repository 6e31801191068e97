#!/bin/sh
# A seeder's exit suspends a thread that waits to allocate again, so each compile first rests for 10 s.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
cat >Job.java <<'END'
public class Job {
  static volatile Object sink;

  static void upload(int bytes) {
    while (true) {
      try {
        sink = new byte[bytes];
      } catch (OutOfMemoryError tooLarge) {
        sink = null;
      }
      java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
    }
  }

  public static void main(String[] a) throws Exception {
    Thread.sleep(8000);
    for (int i = 0; i < 50_000; i++) sink = String.format("%d %s", i, "x");
    for (int i = 0; i < 4; i++) Thread.ofPlatform().daemon().start(() -> upload(Integer.parseInt(a[0])));
    Thread.sleep(500);
    System.out.println("done");
  }
}
END
compile classes Job.java

run_job() {
  begun=$(date +%s)
  timeout -s KILL 70 "$launcher" java --seed --name case -- $jvm -cp classes Job "$1" </dev/null >got 2>got.err
  echo "exit $?" >>got
  echo "uploads of $1 bytes: $(($(date +%s) - begun)) s"
}

plain -cp classes Job 1000000000
run_job 1000
control "a seeder whose uploads fit"
run_job 1000000000
compare "a seeder whose uploads are too large, with 70 s to end: $(cat got.err)"
finish
