/** A caller catches the null pointer of a method that is not inlined, and has no handler. */
public class Sizes {
  static int size(String name) {
    return name.length();
  }

  /** The frames of the exception, or -1 without one. */
  static int frames(String name) {
    try {
      size(name);
      return -1;
    } catch (NullPointerException e) {
      return e.getStackTrace().length;
    }
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      frames(calls > 100 && i % 64 == 0 ? null : "abc");
    }
    System.in.read();
    System.out.println("the first fault has " + frames(null) + " frames");
    // Only C2's own way to throw has no trace.
    long endNs = System.nanoTime() + 50_000_000_000L;
    for (int i = 0; frames(i % 64 == 0 ? null : "abc") != 0; i++) {
      if (System.nanoTime() > endNs) {
        System.out.println("each fault still goes to the interpreter");
        return;
      }
    }
    System.out.println("C2's code throws by itself");
  }
}
