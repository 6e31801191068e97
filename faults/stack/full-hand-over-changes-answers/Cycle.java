import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import sun.misc.Unsafe;

/**
 * Takes DESCENTS READS DEPTH [TEXT]. It works until a while after the JVM's log has the text. It
 * then goes deep once in each ring, and reads a mapped file that is cut short.
 */
public class Cycle {
  static Unsafe unsafe;
  static long total;
  static int steps;

  static int enter(int left) {
    return Ring.step0(left);
  }

  static int enterByHandle(int left) {
    return HandleRing.step0(left);
  }

  /** It rests after the start, so only a hand-over of all code takes it. */
  static void read(long address) {
    total += unsafe.getInt(null, address);
    steps++;
  }

  public static void main(String[] args) throws Exception {
    var type = MethodType.methodType(int.class, int.class);
    Door.handle = MethodHandles.lookup().findStatic(Cycle.class, "enterByHandle", type);
    Field theUnsafe = Unsafe.class.getDeclaredField("theUnsafe");
    theUnsafe.setAccessible(true);
    unsafe = (Unsafe) theUnsafe.get(null);
    for (int i = Integer.parseInt(args[0]); i > 0; i--) total += enter(3) + enterByHandle(3);
    long memory = unsafe.allocateMemory(8);
    for (int i = Integer.parseInt(args[1]); i > 0; i--) read(memory);
    System.in.read();
    if (args[2].equals("0")) return;
    if (args.length > 3) workUntil(args[3]);
    try {
      System.out.println(enter(Integer.parseInt(args[2])) + " levels");
    } catch (StackOverflowError e) {
      System.out.println(e);
    }
    try {
      System.out.println(enterByHandle(Integer.parseInt(args[2]) * 2 / 3) + " levels");
    } catch (StackOverflowError e) {
      System.out.println(e);
    }
    readCutFile();
  }

  static void workUntil(String text) throws Exception {
    var clock = ManagementFactory.getThreadMXBean();
    try (var log = new FileInputStream("installs.log");
        var answers = new FileOutputStream("/dev/null")) {
      log.readAllBytes();
      String news = "";
      for (long endNs = Long.MAX_VALUE; clock.getCurrentThreadCpuTime() < endNs; ) {
        answers.write(new byte[1 << 20]);
        news = news.substring(news.lastIndexOf('\n') + 1) + new String(log.readAllBytes());
        if (endNs == Long.MAX_VALUE && news.contains(text)) {
          endNs = clock.getCurrentThreadCpuTime() + 3_000_000_000L;
        }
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

class Door {
  static MethodHandle handle;

  static int reenter(int left) {
    try {
      return (int) handle.invokeExact(left);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }
}
