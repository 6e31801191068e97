#!/bin/sh
# Reflection lists a class's methods in another order than under plain java, so Jackson writes other JSON.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Report.java"

# orders COMMAND...: of seven runs, as the order also depends on where malloc puts names.
orders() {
  for _ in 1 2 3 4 5 6 7; do "$@" </dev/null 2>/dev/null; done
}

# Leaves in "got" the orders that plain java never gave, if most of the runs had one.
both() {
  orders "$bin/java" $jvm -cp classes Report "$1" | sort -u >expected
  orders "$launcher" java -- $jvm -cp classes Report "$1" | grep -vxFf expected >others
  if [ "$(wc -l <others)" -ge 4 ]; then sort -u others; else cat expected; fi >got
  grep -q getFree expected || broken "plain java gave no order"
}

both parcel
control "with names that no class of the JDK has"
both volume
compare "a getter has the name of a method of AESCrypt"
finish
