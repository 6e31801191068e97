import static java.lang.foreign.ValueLayout.*;

import java.lang.foreign.*;
import java.lang.invoke.MethodHandle;

/**
 * Listens on a Unix socket, and takes requests by the C function args[0], as native transports do.
 */
public class Server {
  static final int AF_UNIX = 1;
  static final int SOCK_STREAM = 1;
  static int digest;

  static MethodHandle function(String name) {
    Linker linker = Linker.nativeLinker();
    var type = FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
  }

  static void work() {
    for (int i = 0; i < 1_000; i++) digest += ("key = " + i).hashCode();
  }

  public static void main(String[] args) throws Throwable {
    MemorySegment bytes = Arena.global().allocate(110, 8);
    bytes.set(JAVA_SHORT, 0, (short) AF_UNIX);
    bytes.setString(2, args[0] + ".socket");
    int door = (int) function("socket").invoke(AF_UNIX, SOCK_STREAM, 0, 0);
    function("bind").invoke(door, bytes.address(), bytes.byteSize(), 0);
    function("listen").invoke(door, 1, 0, 0);
    int peer = (int) function("accept").invoke(door, 0, 0, 0);
    MethodHandle receive = function(args[0]);
    MethodHandle send = function("send");
    while ((int) receive.invoke(peer, bytes.address(), bytes.byteSize(), 0) > 0) {
      for (long startNs = System.nanoTime(); System.nanoTime() - startNs < 30_000_000; ) work();
      send.invoke(peer, bytes.address(), 1, 0);
    }
  }
}
