#!/bin/sh
# A guest prints other bytes than under java in the C locale, and with -Duser.language or -Dline.separator.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
cat >Receipt.java <<'END'
public class Receipt {
  public static void main(String[] args) {
    System.out.println("caf\u00e9 " + "title".toUpperCase());
  }
}
END
guest classes Receipt.java

# both LOCALE OPTION...
both() {
  locale=$1
  shift
  LC_ALL=$locale "$bin/java" "$@" -cp classes Receipt | cat -v >expected
  LC_ALL=$locale "$launcher" run "$@" -cp classes Receipt | cat -v >got
  compare "LC_ALL=$locale $*"
}
both C.UTF-8
[ $wrong = 0 ] || broken "the control differs: $(cat got)"
both C
both C.UTF-8 -Duser.language=tr
both C.UTF-8 "-Dline.separator=$(printf '\r;')"
finish
