#!/bin/sh
# A guest does not start if its class path holds an unused folder of mode 111.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
echo 'public class Hello { public static void main(String[] a) { System.out.println("hello"); } }' >Hello.java
guest app Hello.java
mkdir app/uploads conf

# Root may list any folder, so it gives that up.
as_user() {
  if [ "$(id -u)" = 0 ]; then set -- setpriv --bounding-set -dac_override,-dac_read_search "$@"; fi
  "$@" 2>&1
  echo "exit $?"
}
as_user "$launcher" run -cp app:conf Hello >got
[ "$(head -1 got)" = hello ] || broken "the control failed: $(cat got)"

# try MODE FOLDER
try() {
  chmod "$1" "$2"
  as_user "$bin/java" -cp app:conf Hello >expected
  as_user "$launcher" run -cp app:conf Hello >got
  chmod 700 "$2"
  compare "$2 has the mode $1"
}
try 000 conf
try 111 app/uploads
finish
