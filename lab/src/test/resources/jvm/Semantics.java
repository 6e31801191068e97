import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_STATIC;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassTransform;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Java that an optimizer could run otherwise than the interpreter does. */
class Semantics {
  @SuppressWarnings("removal")
  static final Boolean SENTINEL = new Boolean(true);

  static double reciprocals(int i) {
    double sum = 0;
    for (int step = 0; step < 50; step++) {
      double x = 1 + i * 0.37 + step * 0.0013;
      sum += Math.pow(x, -1) == 1 / x ? 0 : 1;
    }
    return sum;
  }

  static double rootOfZero(int i) {
    return Math.pow(i % 2 == 0 ? -0.0 : 4.0, 0.5);
  }

  static long functions(int i) {
    double x = (i - 500) * 0.0137 + (i % 7 == 0 ? 1e9 : 0);
    double[] results = {
      Math.sin(x),
      Math.cos(x),
      Math.tan(x),
      Math.tanh(x),
      Math.cbrt(x),
      Math.exp(x),
      Math.log(x),
      Math.log10(x),
      Math.pow(x, 2),
      Math.pow(x, 3),
      Math.pow(1.5, x),
      x % 0.3
    };
    long digest = 0;
    for (double result : results) {
      digest = digest * 31 + Double.doubleToLongBits(result);
    }
    return digest;
  }

  static Long idOf(long number) {
    return number;
  }

  static boolean boxes(int i) {
    return idOf(i % 256) == idOf(i & 255);
  }

  static boolean heldBoxes(int i) {
    return Optional.of(i & 255).get() == Optional.of(i & 255).get();
  }

  static boolean sentinel(int i) {
    return isSame(SENTINEL, i % 2 == 0 ? SENTINEL : null)
        ^ isSame(Boolean.valueOf(i % 3 == 0), SENTINEL);
  }

  static boolean isSame(Object one, Object other) {
    return one == other;
  }

  /** Its initializer never returns, and serves the rest of the input itself. */
  static class Table {
    static int size = 7;

    static {
      System.out.println("building");
      try {
        Driver.main(null);
      } catch (Exception e) {
        throw new IllegalStateException(e);
      }
      System.exit(0);
    }
  }

  static int wanted;

  static Object load(int i) {
    return Table.class;
  }

  static int build(int i) {
    return wanted = 1;
  }

  static int tableSize(int i) {
    return wanted == 0 ? 0 : Table.size + i;
  }

  enum Level {
    HIGH;

    static {
      System.out.println("an initializer ran that the program never needs");
    }
  }

  @java.lang.annotation.Retention(java.lang.annotation.RetentionPolicy.RUNTIME)
  @interface Tagged {
    Level value();
  }

  @Tagged(Level.HIGH)
  static double annotated(int i) {
    return Math.log(i + 1) + Math.pow(1.0001, i);
  }

  /** The test makes the field final in a class file of Java 8, where any method may set it. */
  static class Counter {
    static int total = 1;

    static void add() {
      total++;
    }
  }

  static int reassigned(int i) {
    return Counter.total + i;
  }

  static int reassign(int i) {
    Counter.add();
    return 0;
  }

  /** Rewrites the class file that is named, as described above. */
  public static void main(String[] arguments) throws Exception {
    Path file = Path.of(arguments[0]);
    ClassTransform oldAndFinal =
        ClassTransform.transformingFields((field, part) -> field.withFlags(ACC_STATIC | ACC_FINAL))
            .andThen(
                (type, part) ->
                    type.with(
                        part instanceof ClassFileVersion ? ClassFileVersion.of(52, 0) : part));
    Files.write(file, ClassFile.of().transformClass(ClassFile.of().parse(file), oldAndFinal));
  }
}
