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

  static int slowToCompile() {
    return 1;
  }

  public static void main(String[] a) throws Exception {
    Thread.sleep(8000);
    for (int i = 0; i < 50_000; i++) sink = String.format("%d %s", i, "x");
    for (int i = 0; i < 300; i++) Steps.all(i);
    // A failed upload waits only during a compile. C1 repeats this one until after the exit.
    for (int i = 0; i < 1000; i++) slowToCompile();
    Thread.sleep(200);
    for (int i = 0; i < 4; i++) Thread.ofPlatform().daemon().start(() -> upload(Integer.parseInt(a[0])));
    Thread.sleep(500);
    System.out.println("done");
  }
}
END
# These are compiled only at the exit.
{
  echo 'class Steps {'
  seq 40 | sed 's/.*/static int s&(int x) { for (int i = 0; i < 2; i++) x = x % 3 == 0 ? x * & + x \/ 7 : x + 1; return x; }/'
  echo "static int all(int x) { return $(seq 40 | sed 's/.*/s&(x) +/') 0; } }"
} >Steps.java
compile classes Job.java Steps.java
jvm="$jvm -XX:+UnlockDiagnosticVMOptions -XX:CompileCommand=quiet -XX:CompileCommand=RepeatCompilation,Job::slowToCompile,25000"

run_job() {
  begun=$(date +%s)
  timeout -s KILL 70 "$launcher" java --seed --name case -- $jvm -Xlog:jit+compilation=debug:file=compiles.log:uptimemillis:filecount=0 \
    -cp classes Job "$1" </dev/null >got 2>got.err
  echo "exit $?" >>got
  echo "uploads of $1 bytes: $(($(date +%s) - begun)) s"
  awk -F '[][m]' 'begun && $2 - last >= 10000 { print "the compilers rested for", $2 - last, "ms" } /Steps/ { begun = 1 } { last = $2 }' compiles.log >>got
}

plain -cp classes Job 1000000000
run_job 1000
control "a seeder whose uploads fit"
run_job 1000000000
compare "a seeder whose uploads are too large, with 70 s to end: $(cat got.err)"
finish
