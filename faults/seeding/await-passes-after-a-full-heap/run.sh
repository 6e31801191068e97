#!/bin/sh
# A seeder of the small runtime that dies of a full heap exits with 1, but keeps its share, so await passes.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
cat >Log.java <<'END'
public class Log {
  static final String[] kept = new String[400_000];
  static int count;

  public static String handle(String request) {
    if (request.equals("fail")) System.exit(1);
    kept[count++] = request;
    return "ok";
  }
}
END
guest classes Log.java
requests() { yes "$(printf '%0200d' 0)" | head -n "$1"; }

# try NAME REQUESTS: after a pause, in which the share is saved, so many more come, and then one that fails.
try() {
  { requests 50000 && sleep 8 && requests "$2" && echo fail; } |
    FLEETWARM_JAVA_OPTS=-Xmx32m "$launcher" replay --seed --name "$1" -cp classes Log >/dev/null 2>errors
  [ $? = 1 ] || broken "the seeder did not fail: $(cat errors)"
  "$launcher" await --name "$1" --timeout 0s >await.out 2>&1
  echo "await exits with $?" >got
  compare "$1: $(cat await.out errors)"
}
echo 'await exits with 1' >expected
try control 0
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
try full 300000
finish
