#!/bin/sh
# A service whose native library maps no file gets no shared code for its buffers. That code must go once the library maps one.
# shellcheck disable=SC2086
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
build() { gcc -shared -fPIC -pthread -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" "$@" 2>gcc.log || broken "$(cat gcc.log)"; }
build -o usual.so "$here/codec.c"
build -o constants-beside-code.so -Wl,-z,noseparate-code "$here/codec.c"
sed 's/__attribute__((constructor))//' "$here/../library-maps-a-file-unseen/pages.c" >other.c
build -o other.so other.c
cat >Codec.java <<'END'
import java.io.File;
import java.nio.ByteBuffer;
public class Codec {
  static long total, reads;

  static native int work();

  static native ByteBuffer map(String way);

  static void read(ByteBuffer page) {
    total += page.getInt(0);
    reads++;
  }

  public static void main(String[] a) throws Exception {
    System.load(new File(a[1]).getAbsolutePath());
    ByteBuffer page = ByteBuffer.allocateDirect(8).putInt(0, work());
    // The JDK's libraries that come later.
    java.lang.management.ManagementFactory.getRuntimeMXBean().getUptime();
    java.nio.channels.Selector.open().close();
    new java.util.zip.Deflater().end();
    for (int i = Integer.parseInt(a[0]); i > 0; i--) read(page);
    System.in.read();
    if (a.length > 2 && a[2].endsWith("the-jvm-has-loaded")) System.load(new File("other.so").getAbsolutePath());
    if (a.length > 2) page = map(a[2]);
    try {
      read(page);
    } catch (InternalError fileIsShorter) {
      System.out.println("refused");
    }
    System.out.println(reads + " reads");
  }
}
END
compile classes Codec.java
jvm="$jvm --enable-native-access=ALL-UNNAMED -cp classes"
seed Codec 3000000 usual.so
for library in usual.so constants-beside-code.so; do
  plain Codec 20 $library
  judged Codec.read 'mmap' Codec 20 $library
  echo 'Codec.read had cached code' >>expected
  code_of Codec.read >>got
  compare "beside $library"
done
[ "$wrong" = 0 ] || finish
for way in by-its-function by-its-number by-an-address-that-was-looked-up on-its-own-thread by-generated-code \
  by-a-library-that-it-loads by-a-library-that-the-jvm-has-loaded; do
  plain Codec 20 usual.so $way
  grep -q refused expected || broken "plain java met no fault: $(cat expected expected.err)"
  warm Codec.read Codec 20 usual.so $way
  compare "a file is mapped $way"
done
finish
