#!/bin/sh
# A guest that may read its classes only through a capability in its user namespace does not start.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
echo 'package shop; public class Hello { public static void main(String[] a) { System.out.println("hello"); } }' >Hello.java
guest app Hello.java

# access(2) ignores the capabilities of any user but root.
as_service() {
  unshare --map-user 1000 --map-group 1000 --keep-caps "$@" 2>&1
  echo "exit $?"
}
chmod 0 app/shop
as_service "$bin/java" -cp app shop.Hello >expected
as_service "$launcher" run --interpret-only -cp app shop.Hello >got
as_service python3 -c 'import os; print(os.access("app/shop", os.X_OK))' >access
chmod 755 app/shop
grep -qx False access || broken "the folder is open without the capability: $(cat access)"
grep -qx hello expected || broken "plain java failed: $(cat expected)"
compare "the package's folder has mode 0"
finish
