#!/bin/sh
# Reflection lists a class's methods in another order than under plain java, so Jackson writes other JSON.
. "$(dirname "$0")/../common.sh"
. "$here/../lib-claims/claims.sh"
compile classes "$here/Report.java"

# commonest COMMAND...: of seven runs, as the order also depends on where malloc puts names.
commonest() {
  for _ in 1 2 3 4 5 6 7; do "$@" </dev/null 2>/dev/null; done | sort | uniq -c | sort -rn >counts
  [ "$(awk '{ print $1; exit }' counts)" -ge 5 ] || broken "no order is stable: $(cat counts)"
  sed 's/^ *[0-9]* //; q' counts
}

both() {
  commonest "$bin/java" $jvm -cp classes Report "$1" >expected
  commonest "$launcher" java -- $jvm -cp classes Report "$1" >got
}

both parcel
control "with names that no class of the JDK has"
both volume
compare "a getter has the name of a method of AESCrypt"
finish
