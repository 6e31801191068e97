#!/bin/sh
# With --aot, an unsigned class runs inside a signed jar's package, where plain java throws a SecurityException.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
echo 'package pay; public class Vault { static int key() { return 42; } }' >Vault.java
cat >Main.java <<'END'
package pay;
public class Main {
  public static void main(String[] a) {
    if (a.length > 0) System.out.println("key " + Vault.key());
  }
}
END
compile classes Main.java Vault.java
"$bin/jar" cf main.jar -C classes pay/Main.class
"$bin/jar" cf vault.jar -C classes pay/Vault.class
{ "$bin/keytool" -genkeypair -keystore store -storepass example -alias case -dname CN=case -keyalg EC &&
  "$bin/jarsigner" -keystore store -storepass example vault.jar case; } >sign.log 2>&1 || broken "$(cat sign.log)"
set -- -cp main.jar:vault.jar pay.Main
start "control: no AOT cache" "$@" open
[ "$wrong" = 0 ] && grep -q SecurityException expected.err || broken "$(cat report expected.err)"
prepare "$@"
start "with an AOT cache" "$@" open
finish
