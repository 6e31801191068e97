import jdk.internal.misc.Unsafe;

/** Finds a field by the function that is meant for those of objects, and overwrites a static. */
public class Limits {
  static final int LIMIT = Integer.parseInt("5");

  /** The last lies as far into an object as the static does into its class, or further. */
  long a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, last;

  static int limit() {
    return LIMIT;
  }

  static int later() {
    return -LIMIT;
  }

  public static void main(String[] args) throws Exception {
    int calls = Integer.parseInt(args[0]);
    for (int i = 0; i < calls; i++) {
      limit();
    }
    while (calls < 100 && !new java.io.File("go").exists()) {
      Thread.sleep(10);
    }
    Unsafe unsafe = Unsafe.getUnsafe();
    unsafe.objectFieldOffset(Limits.class, "last");
    for (int i = 0; i < calls; i++) {
      later();
    }
    System.in.read();
    if (args[1].equals("raise")) {
      unsafe.putInt(Limits.class, unsafe.objectFieldOffset(Limits.class, "LIMIT"), 9);
    }
    System.out.println(limit() + " " + later());
  }
}
