#!/bin/sh
# Two jars whose classes differ, but have the same CRC-32 and size, get one fingerprint. The control's CRCs differ.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
for rate in 0x1122334455667788L 0x1122334455667789L 0x112233055317ac89L; do
  mkdir $rate
  echo "public class Rate { static long get() { return $rate; } public static void main(String[] a) { System.out.println(get()); } }" >$rate/Rate.java
  compile $rate/classes $rate/Rate.java
  "$bin/jar" cfe $rate/rate.jar Rate -C $rate/classes .
  seed -jar $rate/rate.jar
  set -- "$@" "$(statistic fingerprint seeder.json)"
done
[ -n "$2" ] && [ "$2" != "$3" ] || broken "the control failed"
echo "expected: two fingerprints"
echo "got:      $2 and $4"
[ "$2" != "$4" ]
