import java.lang.invoke.MethodHandles;

/** Methods whose code would depend on something that no claim says, if Graal had its way. */
class Unclaimed {
  static final boolean OTHER = System.getenv("OTHER") != null;

  /**
   * One of two literals. The first also stands in a method that Graal reads and does not inline.
   */
  static class Mode {
    static final String NAME;

    static {
      if (System.getenv("OTHER") == null) {
        NAME = "fast";
      } else {
        NAME = "safe";
      }
    }
  }

  static int sink;

  static String mode(int i) {
    String name = Mode.NAME;
    tooLargeToInline(i);
    return name;
  }

  static void tooLargeToInline(int i) {
    sink += "fast".charAt(i & 3);
    /*FILLER*/
  }

  /** Objects of two hidden classes that are alike, or elsewhere one and the same object. */
  static class Twins {
    static final Object FIRST = hiddenObject();
    static final Object SECOND = OTHER ? FIRST : hiddenObject();

    static Object hiddenObject() {
      try (var in = Twins.class.getResourceAsStream("Blank.class")) {
        return MethodHandles.lookup()
            .defineHiddenClass(in.readAllBytes(), true)
            .lookupClass()
            .getDeclaredConstructor()
            .newInstance();
      } catch (Exception e) {
        throw new IllegalStateException(e);
      }
    }
  }

  static boolean twins(int i) {
    return Twins.FIRST == Twins.SECOND;
  }

  /** The type of the field is in no instruction of the method that reads it. */
  static class Holder {
    static final sun.misc.Unsafe UNSAFE = unsafe();
    static final long OFFSET = offset();
    static Holder current = new Holder();
    Part part = new Part();

    static sun.misc.Unsafe unsafe() {
      try {
        var field = sun.misc.Unsafe.class.getDeclaredField("theUnsafe");
        field.setAccessible(true);
        return (sun.misc.Unsafe) field.get(null);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }

    static long offset() {
      try {
        return UNSAFE.objectFieldOffset(Holder.class.getDeclaredField("part"));
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  static boolean throughUnsafe(int i) {
    return Holder.UNSAFE.getObject(Holder.current, Holder.OFFSET) instanceof Cloneable;
  }

  static class ViaArray {
    static final int PIN;

    static {
      int[] parsed = new int[1];
      parsed[0] = Integer.parseInt(System.getenv("PIN"));
      PIN = parsed[0];
    }
  }

  static class ViaBranch {
    static final int PIN;
    static int copy;

    static {
      copy = PIN = System.getenv("PIN") != null ? Integer.parseInt(System.getenv("PIN")) : 0;
    }
  }

  static int secretViaArray(int i) {
    return i ^ ViaArray.PIN;
  }

  static int secretViaBranch(int i) {
    return i ^ ViaBranch.PIN;
  }

  static boolean cachedBox(int i) {
    return Integer.valueOf(1000) == Integer.valueOf(1000);
  }
}

class Blank {}
