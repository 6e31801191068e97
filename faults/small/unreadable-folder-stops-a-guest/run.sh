#!/bin/sh
# A guest does not start if a folder below its class path, such as a volume's lost+found, cannot be listed.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
echo 'public class Hello { public static void main(String[] a) { System.out.println("hello"); } }' >Hello.java
guest app Hello.java
mkdir app/lost+found

# Root may list any folder, so it gives that up.
as_user() {
  if [ "$(id -u)" = 0 ]; then set -- setpriv --bounding-set -dac_override,-dac_read_search "$@"; fi
  "$@" 2>&1
  echo "exit $?"
}
as_user "$launcher" run -cp app Hello >got
[ "$(head -1 got)" = hello ] || broken "the control failed: $(cat got)"
chmod 0 app/lost+found
as_user "$bin/java" -cp app Hello >expected
as_user "$launcher" run -cp app Hello >got
chmod 700 app/lost+found
compare "lost+found cannot be listed"
finish
