#!/bin/sh
# With compact headers, a program's own long constant of the form (n << 42) + 1 is taken for an object header, and an instance computes with another number.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
jvm="$jvm -XX:+UseCompactObjectHeaders"
compile find "$here/Find.java"
tenant=$("$bin/java" $jvm -cp find Find 2>/dev/null) || broken "cannot read a header"

# try TENANT: the instance has a class-data archive of its own, and the seeder the JDK's.
try() {
  mkdir "s$1" && sed "s/1509/$1/" "$here/Ids.java" >"s$1/Ids.java"
  compile "c$1" "s$1/Ids.java"
  "$bin/jar" cf "ids$1.jar" -C "c$1" .
  "$bin/java" $jvm -XX:AOTCacheOutput="ids$1.aot" -cp "ids$1.jar" Ids 20 </dev/null >aot.log 2>&1 ||
    broken "$(cat aot.log)"
  seed -cp "ids$1.jar" Ids 200000
  plain -XX:AOTCache="ids$1.aot" -cp "ids$1.jar" Ids 20
  warm Ids.idOf -XX:AOTCache="ids$1.aot" -cp "ids$1.jar" Ids 20
}
try 1000000
control "with tenant 1000000"
try "$tenant"
compare "the id of tenant $tenant"
finish
