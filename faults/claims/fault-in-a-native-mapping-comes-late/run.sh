#!/bin/sh
# Shared code goes on after a fault in a file that native code has mapped.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
. "$here/../../lib/claims/claims.sh"
cat >Store.java <<'END'
import static java.lang.foreign.ValueLayout.*;
import java.lang.foreign.*;
import java.nio.ByteBuffer;
public class Store {
  static long total, reads;

  static void read(ByteBuffer page) {
    total += page.getInt(0);
    reads++;
  }

  static Object call(String name, Object... words) throws Throwable {
    MemoryLayout[] layouts = java.util.Collections.nCopies(words.length, JAVA_LONG).toArray(new MemoryLayout[0]);
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_LONG, layouts)).invokeWithArguments(words);
  }

  public static void main(String[] a) throws Throwable {
    Object file = call("memfd_create", Arena.global().allocateFrom("store").address(), 0L);
    call("ftruncate", file, 4096L);
    long readOnly = 1, shared = 1, at = (long) call("mmap", 0L, 4096L, readOnly, shared, file, 0L);
    ByteBuffer page = MemorySegment.ofAddress(at).reinterpret(4096).asByteBuffer();
    for (int i = Integer.parseInt(a[0]); i > 0; i--) read(page);
    System.in.read();
    if (a[1].equals("cut")) call("ftruncate", file, 0L);
    try {
      read(page);
    } catch (InternalError fileIsShorter) {
      System.out.println("refused");
    }
    System.out.println(reads + " reads");
  }
}
END
compile classes Store.java
jvm="$jvm --enable-native-access=ALL-UNNAMED -cp classes"
seed Store 3000000 keep
has_entry Store.read || broken "the seeder has not shared the read"
plain Store 20 keep
judged Store.read "has called mmap" Store 20 keep
control "with the file left whole"
plain Store 20 cut
judged Store.read "has called mmap" Store 20 cut
compare "the file is cut short before the 21st read"
finish
