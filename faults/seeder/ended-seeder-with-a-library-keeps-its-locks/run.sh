#!/bin/sh
# A seeder that has called a native library keeps its file locks while it compiles and saves, so its successor cannot take them.
. "$(dirname "$0")/../../lib/common.sh"
ports=$here/../ended-seeder-keeps-its-ports
idle='void Java_Caller_start(void) {}'
echo "${LIBRARY:-$idle}" >store.c
gcc -shared -fPIC -pthread -o store.so store.c 2>gcc.log || broken "$(cat gcc.log)"
cat >Caller.java <<'END'
public class Caller {
  static native void start();

  public static void main(String[] a) throws Exception {
    System.load(new java.io.File("store.so").getAbsolutePath());
    start();
    Holder.main(a);
  }
}
END
compile classes "$ports/Holder.java" Caller.java
printf 'a lock: free\nexit 0\n' >expected
python3 "$ports/successor.py" locks $((port + 200)) "$node" "$launcher" java --seed -- $jvm \
  --enable-native-access=ALL-UNNAMED -cp classes Caller $((port + 200)) >got 2>got.err || broken "$(cat got got.err)"
compare "while the seeder waits for a cache that is paused"
finish
