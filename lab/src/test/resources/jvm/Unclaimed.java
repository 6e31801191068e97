import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Iterator;
import java.util.Set;
import java.util.function.IntSupplier;
import jdk.jfr.Event;

/** Methods whose code could come to depend on something that no claim says. */
class Unclaimed {
  static final boolean OTHER = System.getenv("OTHER") != null;

  /** One of two literals. The first also stands in a method that C2 does not inline. */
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

  /** Numbers that each process draws for itself. An instance has drawn others before. */
  static class Drawn {
    static {
      for (int i = 0; OTHER && i < 7; i++) {
        sink += new Object().hashCode() + new Thread("").getName().length();
        new ThreadLocal<>().remove();
        new Names().remove(Object.class);
        ScopedValue.newInstance().isBound();
      }
    }

    static final ThreadLocal<String> LOCAL = new ThreadLocal<>();
    static final ClassValue<String> NAMES = new Names();
    static final ScopedValue<String> SCOPE = ScopedValue.newInstance();
    static final Set<String> SALTED = Set.of("a", "b", "c", "d", "e", "f", "g", "h", "i");
    static final Set<String> PAIR = Set.of("a", "b");
    static int localHash = hashOf(LOCAL, "threadLocalHashCode");
    static int scopeHash = hashOf(SCOPE, "hash");
    static String first = SALTED.iterator().next();
    static String firstOfPair = PAIR.iterator().next();

    static {
      LOCAL.set("mine");
    }

    static int hashOf(Object object, String field) {
      try {
        long offset = Holder.UNSAFE.objectFieldOffset(object.getClass().getDeclaredField(field));
        return Holder.UNSAFE.getInt(object, offset);
      } catch (NoSuchFieldException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  static class Names extends ClassValue<String> {
    @Override
    protected String computeValue(Class<?> type) {
      return type.getName();
    }
  }

  enum Color {
    RED
  }

  static boolean enumHash(int i) {
    sink += Drawn.localHash;
    return Color.RED.hashCode() == System.identityHashCode(Color.RED);
  }

  static String threadLocal(int i) {
    return Drawn.LOCAL.get();
  }

  static String classValue(int i) {
    return Drawn.NAMES.get(String.class);
  }

  static boolean scopedValue(int i) {
    return Drawn.SCOPE.hashCode() == Drawn.scopeHash;
  }

  static boolean salts(int i) {
    Iterator<String> many = Drawn.SALTED.iterator();
    return many.next() == Drawn.first && Drawn.PAIR.iterator().next() == Drawn.firstOfPair;
  }

  /** The counter of threads is at an address in the VM. */
  static boolean threadIds(int i) {
    return new Thread("").threadId() < new Thread("").threadId();
  }

  /** The seeder only ever takes one way through the handle. */
  static class Guard {
    static final MethodHandle CHOICE = choice();
    static boolean other;

    static MethodHandle choice() {
      return MethodHandles.guardWithTest(
          MethodHandles.identity(boolean.class),
          MethodHandles.dropArguments(MethodHandles.constant(int.class, 1), 0, boolean.class),
          MethodHandles.dropArguments(MethodHandles.constant(int.class, 2), 0, boolean.class));
    }
  }

  static int turn(int i) {
    Guard.other = true;
    return 0;
  }

  static int guarded(int i) throws Throwable {
    return (int) Guard.CHOICE.invokeExact(Guard.other);
  }

  static IntSupplier keptLambda = lambda();

  static IntSupplier lambda() {
    return () -> 1;
  }

  /** A site gives the same object each time, and it must be this process's. */
  static boolean appendix(int i) {
    return lambda() == keptLambda;
  }

  /** It is hot before its class's initializer has set the factor. */
  static class Early {
    static final int FACTOR;

    static {
      for (int i = 0; !OTHER && i < 3_000_000; i++) {
        sink += times(i);
      }
      FACTOR = Integer.parseInt("7");
    }

    static int times(int i) {
      return i * FACTOR + 1;
    }
  }

  static int early(int i) {
    return Early.times(i);
  }

  static Object[] things = {"text", 1L, new int[0], new StringBuilder(), Color.RED, new Blank()};
  static Object[][] arrays = {new String[1], new Long[2], new Object[3]};

  /** C2 finds an interface by its slot in a class's table, and a method by its index in another. */
  static int tables(int i) {
    Object thing = things[i % things.length];
    return (thing instanceof Comparable ? 1 : 0)
        + (thing instanceof CharSequence ? 2 : 0)
        + (thing.hashCode() == System.identityHashCode(thing) ? 4 : 0)
        + arrays[i % 3].clone().length * 8;
  }

  /** C2 would leave the lock out if it could tell from the callee that nobody needs it. */
  static boolean lock(int i) {
    Object local = new Object();
    synchronized (local) {
      return Callee.keptApart(local);
    }
  }

  static class Callee {
    static boolean keptApart(Object lock) {
      return /*or isHeld*/ isThere(lock);
    }

    static boolean isThere(Object lock) {
      return lock == null;
    }

    static boolean isHeld(Object lock) {
      return Thread.holdsLock(lock);
    }
  }

  static Object nothing;
  static Object text = "text";
  static Object[] longs = new Long[1];
  static int zero;

  /** Hot code throws exceptions that the VM keeps, which have no stack trace. */
  static RuntimeException thrown(int i) {
    try {
      switch (i % 5) {
        case 0 -> sink += ((int[]) nothing).length;
        case 1 -> sink += i / zero;
        case 2 -> nothing = longs[zero + 1];
        case 3 -> longs[0] = text;
        default -> nothing = (Long) text;
      }
      return null;
    } catch (RuntimeException e) {
      return e;
    }
  }

  static String preallocated(int i) {
    return thrown(i).getClass().getName();
  }

  static boolean hasTrace(int i) {
    return thrown(i).getStackTrace().length > 0;
  }

  static class Tick extends Event {}

  static jdk.jfr.Recording recording;

  static int recorded(int i) {
    if (recording == null) {
      recording = new jdk.jfr.Recording();
      recording.setToDisk(false);
      recording.enable(Tick.class).withoutStackTrace();
      recording.start();
    }
    new Tick().commit();
    return i;
  }
}

class Blank {}
