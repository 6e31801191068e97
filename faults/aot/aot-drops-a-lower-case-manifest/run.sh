#!/bin/sh
# With --aot, a package has no version if its jar spells the manifest's name in lower case.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
echo 'public class Main { public static void main(String[] a) { System.out.println(lib.Lib.class.getPackage().getImplementationVersion()); } }' >Main.java
echo 'package lib; public class Lib {}' >Lib.java
compile classes Main.java Lib.java

# both TITLE NAME
both() {
  rm -rf classes/META-INF
  mkdir classes/META-INF
  printf 'Manifest-Version: 1.0\nImplementation-Version: 7\n' >"classes/META-INF/$2"
  "$bin/jar" cfM versioned.jar -C classes .
  prepare -cp versioned.jar Main
  start "$1" -cp versioned.jar Main
}
both "control: the usual name" MANIFEST.MF
used_cache
end_of_control
both "in lower case" manifest.mf
finish
