import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;

/**
 * As a script or rule engine does: each evaluation defines one class in a loader of its own, and
 * drops it.
 */
public class Scripts {
  static final class ScriptLoader extends ClassLoader {
    void define(String name, boolean really) {
      byte[] bytes = ClassFile.of().build(ClassDesc.of(name), type -> {});
      if (really) {
        defineClass(name, bytes, 0, bytes.length);
      }
    }
  }

  static long liveKb() throws Exception {
    for (int i = 0; i < 3; i++) {
      System.gc();
      Thread.sleep(100);
    }
    return (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) / 1024;
  }

  /** Runs about 700 scripts a second. */
  static void run(int seconds, String name, boolean defining) throws Exception {
    for (long end = System.nanoTime() + seconds * 1_000_000_000L;
        System.nanoTime() < end;
        Thread.sleep(1)) {
      new ScriptLoader().define(name + made++, defining);
    }
  }

  static int made;

  public static void main(String[] args) throws Exception {
    boolean defining = args[0].equals("defining");
    int seconds = Integer.parseInt(args[1]);
    // A long name only makes it show sooner.
    String name = "rules." + "x".repeat(3000) + ".Script";
    System.in.read();
    run(seconds / 2, name, defining);
    long before = liveKb();
    run(seconds, name, defining);
    long grown = liveKb() - before;
    System.err.println("the live heap grew by " + grown + " KB");
    System.out.println(grown < 4096 ? "the live heap stays level" : "the live heap keeps growing");
  }
}
