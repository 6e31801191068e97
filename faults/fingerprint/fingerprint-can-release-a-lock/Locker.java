import java.io.*;
import java.nio.channels.*;

/** Locks its plugins' jars in rounds, and asks the kernel whether it still has each lock. */
public class Locker {
  static native int open(String path);

  static native boolean isLocked(int descriptor);

  public static void main(String[] args) throws Exception {
    System.load(new File("ask.so").getAbsolutePath());
    File[] jars = new File("plugins").listFiles();
    var files = new RandomAccessFile[jars.length];
    var locks = new FileLock[jars.length];
    int[] second = new int[jars.length];
    for (int i = 0; i < jars.length; i++) {
      files[i] = new RandomAccessFile(jars[i], "rw");
      second[i] = open(jars[i].getPath());
    }
    int lost = 0;
    for (long end = System.nanoTime() + 3_000_000_000L; System.nanoTime() < end; ) {
      for (int i = 0; i < jars.length; i++) locks[i] = files[i].getChannel().lock();
      for (int i = 0; i < jars.length; i++) {
        if (!isLocked(second[i])) lost++;
        locks[i].release();
      }
    }
    System.out.println("locks lost: " + lost);
  }
}
