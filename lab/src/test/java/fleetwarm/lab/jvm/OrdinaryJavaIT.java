package fleetwarm.lab.jvm;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The language's features, on code that a seeder compiled. */
class OrdinaryJavaIT {
  private static final String SOURCE =
      """
      import java.util.*;
      import java.util.function.*;
      class Features {
        sealed interface Shape permits Square, Oblong {}
        record Square(int side) implements Shape {}
        record Oblong(int width, int height) implements Shape {}
        static final Object LOCK = new Object();
        static int count;

        static long patterns(int i) {
          Shape shape = i % 2 == 0 ? new Square(i) : new Oblong(i, 3);
          return switch (shape) {
            case Square(int side) -> (long) side * side;
            case Oblong(int width, int height) -> (long) width * height + shape.hashCode();
          };
        }
        static String lambdas(int i) {
          IntUnaryOperator add = x -> x + i;
          Function<Integer, String> text = String::valueOf;
          return text.apply(add.applyAsInt(1000)) + " for " + i % 10;
        }
        static int monitors(int i) {
          synchronized (LOCK) {
            try {
              if (i % 3 == 0) throw new IllegalStateException("third");
              return count += i;
            } catch (IllegalStateException e) {
              return e.getMessage().length();
            }
          }
        }
      }
      """;
  private static final String[] METHODS = {
    "Features.patterns", "Features.lambdas", "Features.monitors"
  };

  @AutoClose private static Stage stage;
  private static Guest guest;

  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    guest = stage.compile("classes", SOURCE);
    guest.seed(METHODS);
  }

  @Test
  void java_seeded_runsCachedCodeAndAnswersAsPlainJava() throws Exception {
    guest.assertWarmAndRight(METHODS);
  }
}
