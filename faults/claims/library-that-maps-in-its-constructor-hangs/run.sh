#!/bin/sh
# A warm instance hangs for good if a library's constructor maps a file while another thread first calls a native method.
# shellcheck disable=SC2086
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
gcc -shared -fPIC -pthread -o store.so "$here/store.c" 2>gcc.log || broken "$(cat gcc.log)"
cat >Store.java <<'END'
import java.io.File;
import java.nio.ByteBuffer;
public class Store {
  static long total;

  static void read(ByteBuffer page) {
    total += page.getInt(0);
  }

  public static void main(String[] a) throws Exception {
    ByteBuffer page = ByteBuffer.allocateDirect(8);
    for (int i = Integer.parseInt(a[0]); i > 0; i--) read(page);
    System.in.read();
    if (a.length == 1) return;
    File loading = new File("loading");
    loading.delete();
    Thread loader = new Thread(() -> System.load(new File("store.so").getAbsolutePath()));
    loader.start();
    while (!loading.exists()) Thread.sleep(10);
    System.out.println("the disk has a size: " + (loading.getTotalSpace() > 0));
    loader.join();
    System.out.println("loaded");
  }
}
END
compile classes Store.java
jvm="$jvm --enable-native-access=ALL-UNNAMED -cp classes"
seed Store 3000000
plain Store 20 load
warm Store.read Store 20 load
control "whose constructor maps no file"
export MAPS=1
plain Store 20 load
LIMIT=${LIMIT:-30}
warm Store.read Store 20 load
compare "a constructor maps a file"
LIMIT=90 # These may stall for as long as the mapping waits for the discard.
for MAPS in on-a-thread amid-a-walk; do
  warm Store.read Store 20 load
  compare "a library maps a file $MAPS"
done
finish
