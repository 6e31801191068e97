#!/bin/sh
# When a guest keeps its requests until the heap is full, replay leaves the rest unanswered and exits with 0.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
cat >Log.java <<'END'
public class Log {
  static final String[] kept = new String[400_000];
  static int count;

  public static String handle(String request) {
    kept[count++] = request;
    return "ok";
  }
}
END
guest classes Log.java

# replay REQUESTS: of 200 bytes each, in a heap of 32 MB.
replay() {
  yes "$(printf '%0200d' 0)" | head -n "$1" >requests
  FLEETWARM_JAVA_OPTS=-Xmx32m timeout 120 "$launcher" replay --cache '' -cp classes Log <requests >answers 2>errors
  status=$?
  answered=$(grep -cx ok answers)
  if [ "$answered" = "$1" ]; then echo "all answered, exit $status"; else echo "not all answered, exit $status"; fi >got
}
echo 'all answered, exit 0' >expected
replay 1000
cmp -s expected got || broken "the control failed: $(cat got errors)"
compare "control, 1000 requests"
echo 'not all answered, exit 1' >expected
replay 400000
[ "$answered" -gt 0 ] || broken "$(cat errors)"
compare "400000 requests, $answered answers: $(cat errors)"
finish
