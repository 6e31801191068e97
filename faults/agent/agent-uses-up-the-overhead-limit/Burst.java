import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.util.concurrent.locks.LockSupport;

/**
 * Once its input ends, a request fills the heap for args[0] ms and fails. The next one is small.
 */
public class Burst {
  static final byte[][] REQUEST = new byte[1000][];

  static int tally(int count) {
    return count * 31 + 7;
  }

  static void hold(long ms) {
    long end = System.nanoTime() + ms * 1_000_000;
    do LockSupport.parkNanos(10_000_000);
    while (System.nanoTime() < end);
  }

  /** Each part takes one of G1's regions, so that few collections are needed to fill them all. */
  static boolean take(int parts) {
    try {
      if (parts == 0) throw new OutOfMemoryError();
      for (int i = 0; i < parts; i++) REQUEST[i] = new byte[1_000_000];
      return true;
    } catch (OutOfMemoryError tooLarge) {
      return false;
    }
  }

  public static void main(String[] args) throws Exception {
    long ms = Long.parseLong(args[0]);
    for (int i = 0, calls = ms == 0 ? 3_000_000 : 100; i < calls; i++) tally(i);
    if (ms == 0) return; // A seeder.
    FileOutputStream out = new FileOutputStream(FileDescriptor.out);
    byte[] served = "served\n".getBytes(), refused = "refused\n".getBytes();
    out.write(served);
    take(0);
    hold(0);
    System.in.read();
    out.write(take(REQUEST.length) ? served : refused);
    hold(ms);
    for (int i = 0; i < REQUEST.length; i++) REQUEST[i] = null;
    out.write(take(1) ? served : refused);
  }
}
