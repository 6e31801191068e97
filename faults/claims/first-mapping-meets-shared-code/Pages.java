import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import sun.misc.Unsafe;

/** Works on a direct buffer until its input ends. It then maps a file, and cuts that short. */
public class Pages {
  static Unsafe unsafe;
  static int steps;
  static long total;

  static void read(ByteBuffer page) {
    total += page.getInt(8192);
    steps++;
  }

  static void write(ByteBuffer page) {
    page.putLong(8192, 0);
    steps++;
  }

  static void segment(MemorySegment page) {
    total += page.get(ValueLayout.JAVA_INT, 8192);
    steps++;
  }

  static void raw(long page) {
    total += unsafe.getInt(null, page + 8192);
    steps++;
  }

  static void use(int way, ByteBuffer page, MemorySegment segment) {
    switch (way) {
      case 0 -> read(page);
      case 1 -> write(page);
      case 2 -> segment(segment);
      default -> raw(segment.address());
    }
  }

  public static void main(String[] args) throws Exception {
    Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
    theUnsafe.setAccessible(true);
    unsafe = (Unsafe) theUnsafe.get(null);
    ByteBuffer page = ByteBuffer.allocateDirect(16384);
    MemorySegment segment = MemorySegment.ofBuffer(page);
    for (int i = 4 * Integer.parseInt(args[0]); i > 0; i--) use(i % 4, page, segment);
    System.in.readAllBytes();
    if (args[1].equals("never")) return;
    Path path = Files.write(Path.of("pages"), new byte[16384]);
    FileChannel file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
    page = file.map(FileChannel.MapMode.READ_WRITE, 0, file.size());
    file.truncate(0);
    for (int way = 0; way < 4; way++) {
      steps = 0;
      try {
        use(way, page, MemorySegment.ofBuffer(page));
      } catch (InternalError fileIsShorter) {
        System.out.println("way " + way + " failed after " + steps + " steps");
      }
    }
  }
}
