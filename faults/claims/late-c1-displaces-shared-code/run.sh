#!/bin/sh
# A compile of C1's that is under way at an install displaces the shared code, which then never comes back.
. "$(dirname "$0")/../../lib/common.sh"
body=$(seq 150 | sed 's/.*/x = x * 31 + shift(x) + &;/' | xargs)
cat >Steps.java <<END
public class Steps {
  static int shift(int x) { return x >>> 3; }
  $(seq 100 | sed "s/.*/static int m&(int x) { $body return x; }/")

  public static void main(String[] args) throws Exception {
    int x = 1;
    for (int i = Integer.parseInt(args[0]); i > 0; i--) { $(seq 100 | sed 's/.*/x = m&(x);/') }
    System.in.read();
    System.out.println(x);
  }
}
END
compile classes Steps.java
seed -cp classes Steps 20000

# Counts the methods with more installs of shared code than losses.
count() {
  awk '/entry point/ && $4 ~ /^Steps.m[0-9]/ { gsub(/[^0-9]/, "", $4); has[$4]++ }
    /made not entrant/ && $2 == 4 && $3 ~ /^Steps::m[0-9]/ { gsub(/[^0-9]/, "", $3); has[$3]-- }
    END { for (m in has) n += has[m] > 0; print n + 0, "methods run shared code" }' installs.log losses.log
}

# The input ends once all is well at two looks in a row, or after a minute.
await_code() {
  well=0
  for _ in $(seq 60); do
    sleep 1
    count >counted
    if cmp -s expected counted; then well=$((well + 1)); else well=0; fi
    [ $well -lt 2 ] || return 0
  done
}

# The methods are large, so that C1 is at work on them when their entries come. They are too cold for C2.
export LIMIT=300
plain -cp classes Steps 3000
mv expected answer
echo "100 methods run shared code" >expected
for try in 1 2 3 4; do
  : >losses.log
  instance - -XX:CICompilerCount=2 -Xlog:jit+compilation=debug:file=losses.log:none:filecount=0 -cp classes Steps 3000
  cmp -s answer got || cat got >>counted
  mv counted got
  compare "start $try, in which $(grep -c ' 4  *Steps::m[0-9].*not entrant' losses.log) were displaced"
done
finish
