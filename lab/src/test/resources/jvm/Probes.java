import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.MutableCallSite;
import java.lang.ref.PhantomReference;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * One class for each fact that C2's code relies on, whose method {@code run} goes wrong without its
 * claim or dependency. The instances differ from the seeder in {@link #OTHER}, in their options,
 * and where a comment with "or" gives another word in place of the next. A method {@code arm}
 * springs the trap once the code is there.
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

      static int factor;
    }

    static Object loaded = Late.class;
    static int initializers;
    static boolean on = !OTHER;

    static int arm(int i) {
      on = true;
      return 0;
    }

    static int run(int i) {
      return on ? Late.factor * i + initializers : 0;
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

  static class StaticFinal {
    static final int FACTOR = OTHER ? 5 : 3;

    static int run(int i) {
      return i * FACTOR;
    }
  }

  static class RecordField {
    record Rate(int factor) {}

    static final Rate RATE = new Rate(OTHER ? 5 : 3);

    static int run(int i) {
      return i * RATE.factor();
    }
  }

  static class Captured {
    static final IntUnaryOperator STEP = times(OTHER ? 5 : 3);

    static IntUnaryOperator times(int factor) {
      return i -> i * factor;
    }

    static int run(int i) {
      return STEP.applyAsInt(i);
    }
  }

  static class Boxed {
    static final Long FACTOR = OTHER ? 5000L : 3000L;

    static long run(int i) {
      return i * FACTOR;
    }
  }

  static class StableElement {
    static final List<Long> FACTORS = List.of(1000L, OTHER ? 5000L : 3000L, 2000L);

    static long run(int i) {
      return i * FACTORS.get(1);
    }
  }

  static class Bound {
    static final MethodHandle FACTOR =
        MethodHandles.insertArguments(MethodHandles.identity(int.class), 0, OTHER ? 5 : 3);

    static int run(int i) throws Throwable {
      return i * (int) FACTOR.invokeExact();
    }
  }

  static class Text {
    static final String NAME = String.valueOf(new char[] {'a', OTHER ? 'x' : 'b', 'c'});

    static String run(int i) {
      return NAME;
    }
  }

  static class NoMappedFile {
    static ByteBuffer page = ByteBuffer.allocateDirect(8);

    static int arm(int i) throws IOException {
      try (FileChannel file = FileChannel.open(Path.of("other/Probes.class"))) {
        return file.map(FileChannel.MapMode.READ_ONLY, 0, 1).get();
      }
    }

    static int run(int i) {
      return page.getInt(i & 3);
    }
  }

  static class Mirror {
    static final Class<?> TYPE = OTHER ? Number.class : String.class;

    static int run(int i) {
      return i + TYPE.getModifiers();
    }
  }

  static class Joined {
    static final String NAME = String.valueOf(new char[] {'a', OTHER ? 'x' : 'b', 'c'});

    static String run(int i) {
      return new StringBuilder().append(NAME).append((char) ('a' + (i & 7))).toString();
    }
  }

  static class Target {
    static final MethodHandle PLUS = step("plus");
    static final MethodHandle TIMES = step("times");
    static final MethodHandle STEP = step(OTHER ? "times" : "plus");

    static MethodHandle step(String name) {
      try {
        MethodType type = MethodType.methodType(int.class, int.class);
        return MethodHandles.lookup().findStatic(Steps.class, name, type);
      } catch (ReflectiveOperationException e) {
        throw new AssertionError(e);
      }
    }

    static int run(int i) throws Throwable {
      return (int) STEP.invokeExact(i);
    }
  }

  static class Steps {
    static int plus(int i) {
      return i + 5;
    }

    static int times(int i) {
      return i * 5;
    }
  }

  /** For a JVM whose cache of boxes is larger. */
  static class BoxCache {
    static boolean run(int i) {
      return Integer.valueOf(1000) == Integer.valueOf(1000);
    }
  }

  /** For a JVM that does not export this package. */
  static class Exported {
    static boolean on = !OTHER;

    static int arm(int i) {
      on = true;
      return 0;
    }

    static int run(int i) {
      try {
        return on ? jdk.internal.util.ArraysSupport.newLength(i, 1, 3) : 0;
      } catch (IllegalAccessError e) {
        return -1;
      }
    }
  }

  static class Linked {
    static class Base {
      int step(int i) {
        return i + 1;
      }
    }

    static class Heir extends Base {
      static Heir make() {
        return new Heir();
      }
    }

    static Object[] loaded = {new Base(), Heir.class};
    static Heir heir = OTHER ? null : Heir.make();

    static int run(int i) {
      return heir == null ? 0 : heir.step(i);
    }
  }

  static class Nestmates {
    static class Vault {
      private int kept = 7;
    }

    static Vault vault = new Vault();
    static boolean shut = OTHER;

    static int run(int i) {
      return shut ? 0 : vault.kept + i;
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

  static class Distinct {
    static final Object ONE = new Object();
    static final Object TWO = OTHER ? ONE : new Object();

    static int run(int i) {
      return ONE == TWO ? i + 1 : i * 3;
    }
  }

  /** The frame of run has the twelve numbers that its inlined callee keeps across a call. */
  static class DoubledStacks {
    static long[] numbers = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12};

    static long kept(long[] n) {
      long a = n[0], b = n[1], c = n[2], d = n[3], e = n[4], f = n[5];
      long g = n[6], h = n[7], i = n[8], j = n[9], k = n[10], l = n[11];
      long x = "a".intern().length();
      x = (((((x + a) * b) ^ c) * d) + e) * f;
      return (((((x + g) * h) ^ i) * j) + k) * l;
    }

    static int run(int i) {
      return (int) kept(numbers) + "b".intern().length() + i;
    }
  }

  // Dependencies. Objects of several classes keep C2 from guessing by the profile.

  static class SoleTarget {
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

  static class NoSubtype {
    static class Leaf {}

    static class Twig extends Leaf {
      static Object make() {
        return new Twig();
      }
    }

    static Object[] some = {new Leaf(), "text", 1L, new int[0]};

    static int arm(int i) {
      some[0] = Twig.make();
      return 0;
    }

    static int run(int i) {
      return some[i & 3] instanceof Leaf ? i + 1 : i * 3;
    }
  }

  static class SoleSubtype {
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

  static class SoleImplementor {
    interface Face {
      int step(int i);
    }

    static class Base {
      public int step(int i) {
        return i + 1;
      }
    }

    static class Only extends Base implements Face {}

    static class Another extends Base implements Face {
      static Object make() {
        return new Another();
      }
    }

    static Face[] some = {new Only(), new Only() {}, new Only() {}, new Only() {}};

    static int arm(int i) {
      return Another.make() == null ? 1 : 0;
    }

    static int run(int i) {
      return some[i & 3].step(i);
    }
  }

  static class CallSite {
    static final MutableCallSite SITE = new MutableCallSite(Target.PLUS);
    static final MethodHandle STEP = SITE.dynamicInvoker();

    static int arm(int i) {
      SITE.setTarget(Target.TIMES);
      return 0;
    }

    static int run(int i) throws Throwable {
      return (int) STEP.invokeExact(i);
    }
  }

  /**
   * The constructor is the method with cached code. A finalizer keeps its object for one more
   * collection.
   */
  static class NoFinalizer {
    static class Heir extends NoFinalizer {}

    static class Mortal extends NoFinalizer {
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

    NoFinalizer() {
      serial = outlived ? 1 : 2;
    }

    static int arm(int i) {
      outlived = Mortal.outlivesCollection();
      return 0;
    }

    static int run(int i) {
      last = i % 2 == 0 ? new NoFinalizer() : new Heir();
      return outlived ? i : -i;
    }
  }
}
