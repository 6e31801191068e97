import java.io.FileInputStream;
import java.lang.reflect.Field;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import sun.misc.Unsafe;

/**
 * Takes READS [TEXT]. It works without reading until the JVM's log has the text, and then reads a
 * mapped file that is cut short.
 */
public class Copier {
  static byte[] from = new byte[4 << 20];
  static byte[] to = new byte[4 << 20];
  static Unsafe unsafe;
  static long total;
  static int steps;

  static void copy(int bytes, long address) {
    System.arraycopy(from, 0, to, 0, bytes);
    if (address != 0) read(address);
  }

  /** It rests after the start, and goes to C1 only since its caller has inlined it. */
  static void read(long address) {
    total += unsafe.getInt(null, address);
    steps++;
  }

  public static void main(String[] args) throws Exception {
    Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
    theUnsafe.setAccessible(true);
    unsafe = (Unsafe) theUnsafe.get(null);
    long memory = unsafe.allocateMemory(8);
    for (int i = Integer.parseInt(args[0]); i > 0; i--) copy(i % 2, i % 2 * memory);
    System.in.read();
    if (args.length > 1) {
      if (!args[1].isEmpty()) workUntil(args[1]);
      readCutFile();
    }
  }

  static void workUntil(String text) throws Exception {
    try (var log = new FileInputStream("installs.log")) {
      for (String news = ""; !news.contains(text); news += new String(log.readAllBytes())) {
        copy(from.length, 0);
      }
    }
  }

  static void readCutFile() throws Exception {
    Path path = Files.write(Path.of("pages"), new byte[16384]);
    FileChannel file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
    ByteBuffer page = file.map(FileChannel.MapMode.READ_WRITE, 0, file.size());
    long at =
        unsafe.getLong(page, unsafe.objectFieldOffset(Buffer.class.getDeclaredField("address")));
    file.truncate(0);
    steps = 0;
    try {
      read(at + 8192);
      Thread.yield();
      System.out.println("the read went well");
    } catch (InternalError fileIsShorter) {
      System.out.println(
          "the read failed after " + steps + " steps of " + page.capacity() + " bytes");
    }
  }
}
