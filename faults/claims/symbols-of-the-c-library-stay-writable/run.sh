#!/bin/sh
# The watch on mmap leaves pages of the C library, or of a preloaded wrapper, with more access than they had.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
gcc -shared -fPIC -Wl,-z,noseparate-code -o wrapper.so "$here/../preloaded-library-wraps-mmap/wrapper.c" 2>gcc.log ||
  broken "$(cat gcc.log)"
cat >Pages.java <<'END'
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.TreeMap;
public class Pages {
  static int read(ByteBuffer page) { return page.getInt(0); }

  public static void main(String[] a) throws Exception {
    ByteBuffer page = ByteBuffer.allocateDirect(8);
    for (int i = Integer.parseInt(a[0]); i > 0; i--) read(page);
    System.in.read();
    TreeMap<String, Long> bytes = new TreeMap<>();
    for (String line : Files.readAllLines(Path.of("/proc/self/maps"))) {
      if (!line.endsWith("/libc.so.6") && !line.endsWith("/wrapper.so")) continue;
      String[] words = line.split(" +"), ends = words[0].split("-");
      bytes.merge(Path.of(words[5]).getFileName() + " " + words[1], Long.parseLong(ends[1], 16) - Long.parseLong(ends[0], 16), Long::sum);
    }
    System.out.println(bytes);
  }
}
END
compile classes Pages.java
jvm="$jvm -cp classes"
export LD_PRELOAD="$work/wrapper.so"
seed Pages 3000000
plain Pages 20
grep -q 'libc.so.6 r--p.*wrapper.so r-xp' expected || broken "plain java lacks the libraries: $(cat expected expected.err)"
# This code goes in only where the watch has begun.
warm Pages.read Pages 20
compare "the bytes of each library with each access"
finish
