#!/bin/sh
# A seeder that has called a native library keeps the connections on which a virtual thread or a timed selector waited.
# shellcheck disable=SC2086
. "$(dirname "$0")/../../lib/common.sh"
echo 'void Java_Worker_call(void) {}' >codec.c
gcc -shared -fPIC -o codec.so codec.c 2>gcc.log || broken "$(cat gcc.log)"
cat >Worker.java <<'END'
import java.net.*;
import java.nio.channels.*;
import java.util.concurrent.*;
public class Worker {
  static native void call();

  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  public static void main(String[] a) throws Exception {
    if (a[0].equals("library")) {
      System.load(new java.io.File("codec.so").getAbsolutePath());
      call();
    }
    var server = new InetSocketAddress("127.0.0.1", Integer.parseInt(a[1]));
    for (Thread.Builder threads : new Thread.Builder[] {Thread.ofPlatform(), Thread.ofVirtual()}) {
      Socket socket = new Socket(server.getAddress(), server.getPort());
      threads.start(new FutureTask<>(() -> socket.getInputStream().read()));
    }
    Selector selector = Selector.open();
    SocketChannel.open(server).configureBlocking(false).register(selector, SelectionKey.OP_READ);
    Thread.ofPlatform().start(new FutureTask<>(() -> { while (selector.select(1) == 0) {} return 0; }));
    Thread.sleep(1000);
    long sum = 0;
    for (int i = 0; i < 30_000_000; i++) sum += mix(i);
    System.out.println("ready " + sum);
    System.in.read();
    System.exit(0);
  }
}
END
compile classes Worker.java
printf '%s: closed before the process has ended\n' 'a platform thread' 'a virtual thread' 'a selector with a timer' >expected
# With LIBRARY=none it passes.
python3 "$here/../ended-seeder-with-a-library-takes-a-message/queue_server.py" "$node" "$launcher" java --seed -- $jvm \
  --enable-native-access=ALL-UNNAMED -cp classes Worker "${LIBRARY:-library}" >closed 2>got.err || broken "$(cat closed got.err)"
sed '1s/[^:]*/a platform thread/; 2s/[^:]*/a virtual thread/; 3s/[^:]*/a selector with a timer/' closed >got
compare "while the seeder waits for a cache that is paused"
finish
