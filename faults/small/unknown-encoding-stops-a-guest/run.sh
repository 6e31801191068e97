#!/bin/sh
# An unknown stdout.encoding or stderr.encoding stops a guest's start, where plain java prints in UTF-8.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
cat >Receipt.java <<'END'
public class Receipt {
  public static void main(String[] args) {
    System.out.println("caf\u00e9");
    System.err.println("th\u00e9");
  }
}
END
guest classes Receipt.java
both() {
  LC_ALL=C "$bin/java" "$1" -cp classes Receipt 2>&1 | cat -v >expected
  LC_ALL=C "$launcher" run "$1" -cp classes Receipt 2>&1 | cat -v >got
  compare "$1"
}
unset FLEETWARM_CACHE
both -Dstdout.encoding=ISO-8859-1
[ $wrong = 0 ] || broken "the control differs: $(cat got)"
both -Dstdout.encoding=unknown
both '-Dstderr.encoding=no name!'
finish
