/** Once its input ends, it holds args[0] kilobytes, or says how many it could. */
public class Brim {
  static Object[] held;

  public static void main(String[] args) throws Exception {
    int wanted = Integer.parseInt(args[0]), kilobytes = 0;
    System.in.read();
    try {
      for (; kilobytes < wanted; kilobytes++) held = new Object[] {held, new byte[984]};
    } catch (OutOfMemoryError full) {
      // The count tells.
    }
    held = null;
    System.out.println(kilobytes);
  }
}
