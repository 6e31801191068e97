import java.lang.ref.PhantomReference;
import java.util.function.IntUnaryOperator;

/**
 * One class for each safeguard of cached code, whose method {@code run} goes wrong without it. The
 * instances differ from the seeder in {@link #OTHER}, and where a comment with "or" gives another
 * word in place of the next. A method {@code arm} springs the trap once the code is there.
 */
public class Probes {
  static final boolean OTHER = Boolean.parseBoolean(System.getenv("OTHER"));

  // Claims.

  static class ClassShape {
    static class Box {
      int /*or second*/ first;
      int /*or first*/ second;

      Box() {
        first = 1;
        second = 2;
      }
    }

    static Box box = new Box();

    static int run(int i) {
      return box.second * i + 1;
    }
  }

  static class SameBytecode {
    static int step(int i) {
      return i + /*or 2*/ 1;
    }

    static int run(int i) {
      return step(i) * i;
    }
  }

  public static class Visible {
    public static class Shared {
      public static int value;
    }

    public static class Plugin implements IntUnaryOperator {
      @Override
      public int applyAsInt(int i) {
        return Shared.value + i;
      }
    }

    static class Loader extends ClassLoader {
      @Override
      protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.endsWith("$Plugin") && !(OTHER && name.endsWith("$Shared"))) {
          return super.loadClass(name, resolve);
        }
        try (var in = getSystemResourceAsStream(name + ".class")) {
          byte[] bytes = in.readAllBytes();
          return defineClass(name, bytes, 0, bytes.length);
        } catch (java.io.IOException e) {
          throw new ClassNotFoundException(name, e);
        }
      }
    }

    static final IntUnaryOperator PLUGIN;

    static {
      Shared.value = 7;
      try {
        Class<?> plugin = new Loader().loadClass("Probes$Visible$Plugin");
        PLUGIN = (IntUnaryOperator) plugin.getConstructor().newInstance();
      } catch (ReflectiveOperationException e) {
        throw new AssertionError(e);
      }
    }

    static int run(int i) {
      return PLUGIN.applyAsInt(i);
    }
  }

  static class Initialized {
    static class Late {
      static {
        initializers++;
      }

      static int twice(int i) {
        return 2 * i;
      }
    }

    static int initializers;
    static boolean on = !OTHER;

    static int arm(int i) {
      on = true;
      return 0;
    }

    static int run(int i) {
      return on ? Late.twice(i) + initializers : 0;
    }
  }

  static class Present {
    static String run(int i) {
      return i % 2 == 0 ? "even" : "odd";
    }
  }

  static class ExactClass {
    static final class Add implements IntUnaryOperator {
      @Override
      public int applyAsInt(int i) {
        return i + 5;
      }
    }

    static final class Multiply implements IntUnaryOperator {
      @Override
      public int applyAsInt(int i) {
        return i * 5;
      }
    }

    static final IntUnaryOperator STEP =
        new IntUnaryOperator[] {new Add(), new Multiply()}[OTHER ? 1 : 0];

    static int run(int i) {
      return STEP.applyAsInt(i);
    }
  }

  static class ConstantValue {
    static final boolean FLAG = OTHER;

    static int run(int i) {
      return FLAG ? i + 1 : i * 3;
    }
  }

  static class IsNull {
    static final Object HOOK = OTHER ? new Object() : null;

    static int run(int i) {
      return HOOK == null ? i + 1 : i * 3;
    }
  }

  static class ArrayLength {
    static final int[] TABLE = new int[ /*or 8*/4];

    static int run(int i) {
      return i % TABLE.length;
    }
  }

  static class Identity {
    static final Object ONE = new Object();
    static final Object TWO = OTHER ? new Object() : ONE;

    static int run(int i) {
      return ONE == TWO ? i + 1 : i * 3;
    }
  }

  /** For a VM that locks in another way. */
  static class VmSetting {
    static Object lock = new Object();

    static int run(int i) {
      synchronized (lock) {
        lock.notify();
        return i;
      }
    }
  }

  static class CpuFeature {
    static int run(int i) {
      return (int) (i * 1.5f) + 1;
    }
  }

  // Assumptions.

  static class SOLE_TARGET {
    static class Base {
      int step(int i) {
        return i + 1;
      }
    }

    static class Heir extends Base {}

    static class Rebel extends Base {
      static Base make() {
        return new Rebel();
      }

      @Override
      int step(int i) {
        return i * 3;
      }
    }

    static Base[] some = {new Base(), new Heir()};

    static int arm(int i) {
      some[0] = Rebel.make();
      return 0;
    }

    static int run(int i) {
      return some[i & 1].step(i);
    }
  }

  static class NO_SUBTYPE {
    static class Leaf {}

    static class Twig extends Leaf {
      static Leaf make() {
        return new Twig();
      }
    }

    static Leaf leaf = new Leaf();

    static int arm(int i) {
      leaf = Twig.make();
      return 0;
    }

    static int run(int i) {
      return leaf.getClass() == Leaf.class ? i + 1 : i * 3;
    }
  }

  static class SOLE_SUBTYPE {
    abstract static class Kind {}

    static final class Only extends Kind {}

    static final class Another extends Kind {
      static Kind make() {
        return new Another();
      }
    }

    static Kind kind = new Only();

    static int arm(int i) {
      kind = Another.make();
      return 0;
    }

    static int run(int i) {
      return kind instanceof Only ? i + 1 : i * 3;
    }
  }

  /**
   * The constructor is the method with cached code. A finalizer keeps its object for one more
   * collection.
   */
  static class NO_FINALIZER {
    static class Heir extends NO_FINALIZER {}

    static class Mortal extends NO_FINALIZER {
      static boolean outlivesCollection() {
        PhantomReference<Object> ghost = new PhantomReference<>(new Mortal(), null);
        System.gc();
        return !ghost.refersTo(null);
      }

      @Override
      @SuppressWarnings("removal")
      protected void finalize() {
        last = this;
      }
    }

    static Object last;
    static boolean outlived;
    int serial;

    NO_FINALIZER() {
      serial = outlived ? 1 : 2;
    }

    static int arm(int i) {
      outlived = Mortal.outlivesCollection();
      return 0;
    }

    static int run(int i) {
      last = i % 2 == 0 ? new NO_FINALIZER() : new Heir();
      return outlived ? i : -i;
    }
  }

  // Relocations.

  static class Relocation {
    record Pair(int left, int right) {}

    static Object kept;
    static Object[] things = {
      "text", 1, 2L, 3.0, 'c', 4f, (short) 5, (byte) 6, true, new int[0], new Object(), new long[0]
    };

    static Object type(int i) {
      return new Pair(i, -i);
    }

    static int method(int i) {
      return Thread.holdsLock(things) ? 0 : i;
    }

    static String object(int i) {
      return i % 2 == 0 ? "even" : "odd";
    }

    static double foreign(int i) {
      return System.nanoTime() == 0 ? 0 : i;
    }

    /** The allocations outgrow the thread's buffer. */
    static int stub(int i) {
      kept = new byte[16_000 + i % 7];
      return i;
    }

    /** A class is found from an object by way of the VM's base address for classes. */
    static Object marker(int i) {
      return things[i % things.length].getClass();
    }
  }
}
