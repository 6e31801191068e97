#!/bin/sh
# A seeder that started from an AOT cache stops following it when its hooks begin, so revoke exits with 0 and the file stays.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/carried.sh"
cat >Till.java <<'END'
public class Till extends Thread {
  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  static void stay(String state) {
    System.out.println(state);
    while (new java.io.File("app.jar").exists()) java.util.concurrent.locks.LockSupport.parkNanos(500_000_000);
  }

  @Override
  public void run() { stay("it drains"); }

  public static void main(String[] a) {
    long sum = 0;
    for (int i = 0; i < 30_000_000; i++) sum += mix(i) & 1;
    if (a.length > 0) {
      Runtime.getRuntime().addShutdownHook(new Till());
      stay("it serves");
    }
  }
}
END
compile classes Till.java
"$bin/jar" cfe app.jar Till -C classes .
"$launcher" java --seed --batch --name case --aot seeded -- $jvm -jar app.jar </dev/null >seeder.out 2>&1
file=$(grep 'published the AOT cache' seeder.out | grep -oE '[0-9a-f]{8,}' | head -1)
[ -n "$file" ] || broken "the seeder published none: $(cat seeder.out)"

# shellcheck disable=SC2317
has_watch() { grep -qs fleetwarm-aot /proc/"$instance"/task/*/comm; }

# drain FOLDER OPTION...: in the folder "serving", it gets no signal.
drain() {
  fetch_into "$1" -jar app.jar
  : >start.log
  "$launcher" java --aot "$@" -- $jvm -Xlog:class+load:file=loads.log::filecount=0 \
    -jar app.jar serves </dev/null >start.log 2>&1 &
  instance=$!
  await_fact grep -q 'it serves' start.log && await_fact has_watch || broken "$(cat fetch.log start.log)"
  [ "$1" = serving ] || { kill $instance && await_fact grep -q 'it drains' start.log && sleep 12; } || broken "$(cat start.log)"
  "$launcher" revoke --timeout 0s "$file" >said 2>&1
  await_fact [ ! -e "$1/fleetwarm.aot" ]
  "$launcher" revoke --timeout 4s "$file" >said 2>&1
  echo "status $?, $(grep -o 'until it is restarted' said), the file $([ -e "$1/fleetwarm.aot" ] && echo stays || echo is deleted)" >got
  echo "status 1, until it is restarted, the file is deleted" >expected
  compare "$1: $(cat said)"
  kill -9 $instance || broken "the instance has ended: $(cat start.log)"
  grep -q 'Till source: shared objects file' loads.log || broken "the file is not used: $(cat fetch.log start.log)"
  "$launcher" revoke --lift "$file" >said 2>&1 || broken "$(cat said)"
}

drain control
drain serving --seed
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
drain seeder --seed
finish
