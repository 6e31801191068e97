#!/bin/sh
# When await passes again after a retire, the code that the seeder had saved before is back. So it is twice.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
. "$here/../../lib/claims/claims.sh"
named='--name case'
cat >Till.java <<'END'
public class Till {
  static int sum;

  static int tally(int count) { return count * 3 + 7; }

  public static void main(String[] args) throws Exception {
    for (int i = 0; i < 100 || args.length > 0; i++) sum += tally(i & 0xFFFF);
    System.in.read();
  }
}
END
compile classes Till.java
start_seeder case --while "$(until_file hot)" -- $jvm -cp classes Till serve
until "$launcher" explain --pid $seeder Till.tally 2>&1 | grep -q 'is published'; do
  kill -0 $seeder || broken "$(cat case.log)"
  sleep 0.2
done
: >hot
printf 'await exits with 0\nTill.tally had cached code\n' >wanted

for retires in 0 1 2; do
  [ $retires = 0 ] || "$launcher" retire case >retire.out 2>&1 || broken "$(cat retire.out)"
  "$launcher" await --name case --timeout 90s >await.out 2>&1
  echo "await exits with $?" >seen
  if grep -q 0 seen; then
    warm Till.tally -cp classes Till
    code_of Till.tally >>seen
  fi
  cp wanted expected
  cp seen got
  compare "after $retires retires"
  [ "$wrong$retires" != 10 ] || broken "the control failed: $(cat report await.out)"
  [ "$wrong" = 0 ] || break
done
finish
