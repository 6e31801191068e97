#!/bin/sh
# Shared code goes on after a fault in a file that a library has mapped by its own instruction, or before the JVM was loaded.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
build() { gcc -shared -fPIC -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" "$@" "$here/pages.c" 2>gcc.log || broken "$(cat gcc.log)"; }
build -o searched.so
build -o registered.so -DREGISTERS
cat >Pages.java <<'END'
import java.nio.ByteBuffer;
public class Pages {
  static long total, reads;

  static native ByteBuffer byItsOwnInstruction();

  static native ByteBuffer asItWasLoaded();

  static void read(ByteBuffer page) {
    total += page.getInt(0);
    reads++;
  }

  public static void main(String[] a) throws Exception {
    ByteBuffer page = ByteBuffer.allocateDirect(8);
    for (int i = Integer.parseInt(a[0]); i > 0; i--) read(page);
    System.in.read();
    if (a.length > 1) {
      System.load(new java.io.File(a[1]).getAbsolutePath());
      page = a[1].equals("searched.so") ? byItsOwnInstruction() : asItWasLoaded();
    }
    try {
      read(page);
    } catch (InternalError fileIsShorter) {
      System.out.println("refused");
    }
    System.out.println(reads + " reads");
  }
}
END
compile classes Pages.java
jvm="$jvm --enable-native-access=ALL-UNNAMED -cp classes"
export LD_PRELOAD="$work/searched.so $work/registered.so"
seed Pages 3000000
plain Pages 20
warm Pages.read Pages 20
control "with no native method"
for library in searched.so registered.so; do
  plain Pages 20 $library
  grep -q refused expected || broken "plain java met no fault: $(cat expected expected.err)"
  warm Pages.read Pages 20 $library
  compare "the page comes from $library"
done
finish
