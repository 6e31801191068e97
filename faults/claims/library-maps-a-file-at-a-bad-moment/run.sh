#!/bin/sh
# An instance hangs if a native library maps its first file while it is loaded, after a fork, in a collection, or at exit.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
gcc -shared -fPIC -pthread -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" -o moments.so "$here/moments.c" 2>gcc.log ||
  broken "$(cat gcc.log)"
cat >Loader.java <<'END'
import java.nio.ByteBuffer;
public class Loader {
  static int read(ByteBuffer page) { return page.getInt(0); }

  public static void main(String[] a) throws Exception {
    ByteBuffer page = ByteBuffer.allocateDirect(8);
    for (int i = Integer.parseInt(a[0]); i > 0; i--) read(page);
    System.in.read();
    System.load(new java.io.File("moments.so").getAbsolutePath());
    System.gc();
    System.out.println(read(page));
    System.exit(0);
  }
}
END
compile classes Loader.java
jvm="$jvm --enable-native-access=ALL-UNNAMED -cp classes" LIMIT=40
export MOMENT=never
seed Loader 3000000
for MOMENT in in-a-constructor on-a-constructors-thread after-a-fork in-a-collection at-exit; do
  plain Loader 20
  warm Loader.read Loader 20
  compare "a file is mapped $MOMENT"
done
finish
