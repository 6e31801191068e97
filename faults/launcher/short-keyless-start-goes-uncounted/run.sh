#!/bin/sh
# A short job whose key file is missing is not counted as a plain start.
. "$(dirname "$0")/../../lib/common.sh"
cat >Job.java <<'END'
public class Job {
  public static void main(String[] a) throws Exception { Thread.sleep(Integer.parseInt(a[0])); }
}
END
compile classes Job.java
echo '3 starts are counted' >expected

counted() {
  curl -s --noproxy '*' "http://$FLEETWARM_CACHE/metrics" | awk '/plain_starts.*cause="key"/ { sum += $NF } END { print sum + 0 }'
}

jobs_of() {
  before=$(counted)
  for _ in 1 2 3; do
    "$launcher" java --key-file missing -- $jvm -cp classes Job "$2" >out 2>&1 || broken "$(cat out)"
  done
  sleep 2
  echo "$(($(counted) - before)) starts are counted" >got
  compare "$1"
}
jobs_of 'control: jobs of 3 s' 3000
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
jobs_of 'jobs that end at once' 0
finish
