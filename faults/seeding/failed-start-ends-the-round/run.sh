#!/bin/sh
# A chosen seeder whose service fails as it starts counts as finished, so the build keeps only its boot's code.
. "$(dirname "$0")/../../lib/common.sh"
cat >Boot.java <<'END'
public class Boot {
  static int parse(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public static void main(String[] a) throws Exception {
    System.in.read();
    long sum = 0;
    for (int round = 0; round < 100; round++, Thread.sleep(30)) {
      for (int i = 0; i < 300_000; i++) sum += parse(i);
    }
    if (a[0].equals("fails")) throw new IllegalStateException("no database " + sum);
  }
}
END
compile classes Boot.java

# start ENDING SECONDS: each ending is a cohort. The boot waits so long for the instance to be chosen.
start() {
  : >start.log
  for _ in $(seq "$2"); do
    is_chosen || sleep 1
  done | "$launcher" java --auto-seed --cohort "$1" -- $jvm -cp classes Boot "$1" >start.log 2>&1
  is_chosen
}
is_chosen() { grep -q 'was chosen to seed' start.log; }

start succeeds 60 && grep -q 'has saved the code' start.log || broken "the control did not finish: $(cat start.log)"
start fails 60 || broken "nobody seeds: $(cat start.log)"
echo "the next start seeds" >expected
if start fails 30; then echo "the next start seeds"; else echo "nobody seeds any more"; fi >got
compare "after a seeder whose main has thrown"
finish
