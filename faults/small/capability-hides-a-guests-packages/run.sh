#!/bin/sh
# A guest that may read its classes through CAP_DAC_READ_SEARCH does not start, as the folders of its packages are passed over.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
[ "$(id -u)" = 0 ] || broken "it needs root"
echo 'package shop; public class Hello { public static void main(String[] a) { System.out.println("hello"); } }' >Hello.java
guest app Hello.java
chmod 755 . app

# As systemd's User= with AmbientCapabilities=CAP_DAC_READ_SEARCH.
as_service() {
  HOME=/nonexistent setpriv --reuid 65534 --regid 65534 --clear-groups \
    --inh-caps +dac_read_search --ambient-caps +dac_read_search "$@" 2>&1
  echo "exit $?"
}
installed=$(dirname "$launcher")/target/fleetwarm/fleetwarm
[ -x "$installed" ] || installed=$launcher
as_service "$installed" run --interpret-only -cp app shop.Hello >got
[ "$(head -1 got)" = hello ] || broken "the control with mode 755 failed: $(cat got)"
chmod 750 app/shop
as_service "$bin/java" -cp app shop.Hello >expected
as_service "$installed" run --interpret-only -cp app shop.Hello >got
compare "the package's folder is root's, with mode 750"
finish
