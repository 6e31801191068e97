import java.lang.reflect.Field;
import sun.misc.Unsafe;

/** Asks for an object of a class that is a constant and initialized, but abstract. */
public class Drafts {
  abstract static class Draft {}

  static class Final extends Draft {}

  static Exception tryToMake(Unsafe unsafe) {
    try {
      unsafe.allocateInstance(Draft.class);
      return null;
    } catch (InstantiationException e) {
      return e;
    }
  }

  public static void main(String[] args) throws Exception {
    Field field = Unsafe.class.getDeclaredField("theUnsafe");
    field.setAccessible(true);
    Unsafe unsafe = (Unsafe) field.get(null);
    new Final();
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      tryToMake(unsafe);
    }
    System.in.read();
    Exception refusal = tryToMake(unsafe);
    System.out.println(refusal == null ? "made" : "refused by " + refusal.getStackTrace()[0]);
  }
}
