package programs;

/** Places where the library is easily a little different from the stock one. */
public class Corners {
  public static void main(String[] args) {
    System.out.println((Object) System.out instanceof AutoCloseable);
    for (int at = 0; at <= 4; at++) {
      StringBuilder text = new StringBuilder("abcd");
      System.out.println(text.insert(at, text));
      text = new StringBuilder("abcd");
      System.out.println(text.insert(at, text, 1, 4));
    }
    try {
      Class.forName("Absent");
    } catch (ClassNotFoundException e) {
      System.out.println(takesCause(e));
    }
    try {
      unlinked();
    } catch (UnsatisfiedLinkError e) {
      System.out.println(takesCause(e));
    }
  }

  static native void unlinked();

  static boolean takesCause(Throwable thrown) {
    try {
      thrown.initCause(new Error());
      return true;
    } catch (IllegalStateException refused) {
      return false;
    }
  }
}
