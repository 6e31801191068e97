package fleetwarm.hotspot.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/** What {@code /proc} tells of this process's threads and descriptors. */
public final class Proc {
  private Proc() {}

  public static int[] threads() {
    return numbersIn("/proc/self/task");
  }

  /** A file of a thread's. It is empty if that has ended. */
  public static String ofThread(int thread, String file) {
    return textOf("/proc/self/task/" + thread + "/" + file);
  }

  /** The number of the system call in which it sleeps, its arguments in hex, and more. */
  static String[] callOf(int thread) {
    return ofThread(thread, "syscall").split(" ", -1);
  }

  static int[] descriptors() {
    return numbersIn("/proc/self/fd");
  }

  static boolean holdsALock(int descriptor) {
    return ofDescriptor(descriptor).contains("\nlock:");
  }

  static String ofDescriptor(int descriptor) {
    return textOf("/proc/self/fdinfo/" + descriptor);
  }

  private static int[] numbersIn(String folder) {
    String[] names = new File(folder).list();
    int[] numbers = new int[names == null ? 0 : names.length];
    for (int i = 0; names != null && i < numbers.length; i++) {
      numbers[i] = Integer.parseInt(names[i]);
    }
    return numbers;
  }

  private static String textOf(String path) {
    try (InputStream in = new FileInputStream(path)) {
      return new String(in.readAllBytes(), ISO_8859_1);
    } catch (IOException gone) {
      return "";
    }
  }
}
