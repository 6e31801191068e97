import java.io.InputStream;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Over a dozen classes come to one helper, and each caller brings its own. A seeder also names the
 * log of its compiles.
 */
public class Callers {
  interface Shape {
    int sides();
  }

  static class Triangle implements Shape {
    public int sides() {
      return 3;
    }
  }

  static class Square implements Shape {
    public int sides() {
      return 4;
    }
  }

  static class Stranger implements Shape {
    public int sides() {
      return 50;
    }
  }

  /** No code that has inlined its method can be shared, as the handle is private. */
  static class Secretive implements Shape {
    static final MethodHandle SIDES = MethodHandles.constant(int.class, Integer.getInteger("n", 9));

    public int sides() {
      try {
        return (int) SIDES.invokeExact();
      } catch (Throwable e) {
        return -2;
      }
    }
  }

  static Shape[] others = {
    () -> 5, () -> 6, () -> 7, () -> 8, () -> 9, () -> 10, () -> 11, () -> 12, () -> 13
  };
  static Shape triangle = new Triangle();
  static Shape square = new Square();
  static Shape lost = new Lost();
  static Shape secretive = new Secretive();
  static Shape nameless;
  static Shape passing;
  static long sum;

  static int sides(Shape shape) {
    return shape.sides();
  }

  static int ofTriangle(Shape shape) {
    return 1 + sides(shape);
  }

  static int ofSquare(Shape shape) {
    return 2 + sides(shape);
  }

  static int ofNameless(Shape shape) {
    return 3 + sides(shape);
  }

  static int ofPassing(Shape shape) {
    return 4 + sides(shape);
  }

  static int ofSecretive(Shape shape) {
    return 5 + sides(shape);
  }

  static int ofLost(Shape shape) {
    try {
      return sides(shape);
    } catch (IncompatibleClassChangeError e) {
      return -1;
    }
  }

  static void round() {
    sum += ofLost(lost) + ofSecretive(secretive);
    for (Shape other : others) sum += sides(other);
    sum += ofTriangle(triangle) + ofSquare(square) + ofNameless(nameless) + ofPassing(passing);
  }

  public static void main(String[] arguments) throws Exception {
    boolean seeds = arguments.length > 0;
    while (seeds && lacks(arguments[0], "Probe$Subject")) Thread.sleep(50);
    nameless = hidden();
    passing = hidden();
    run(seeds ? 300 : 3);
    // A busy C1 takes no request yet, or drops one whose method is not called again.
    for (; seeds && lacks(arguments[0], "(3) Callers.round("); Thread.sleep(20)) round();
    run(seeds ? 700 : 3);

    WeakReference<Class<?>> type = new WeakReference<>(passing.getClass());
    passing = square;
    for (int i = 0; i < 300 && !type.refersTo(null); i++) {
      System.gc();
      Thread.sleep(100);
    }
    System.out.println(
        type.refersTo(null) ? "the passing class is unloaded" : "the passing class is kept");
    if (seeds) {
      for (int i = 0; i < 20_000; i++) {
        round();
        sum += ofTriangle(triangle);
      }
    }
    System.in.read();
    System.out.println(ofLost(lost));
    System.out.println(
        sum
            + " "
            + ofTriangle(triangle)
            + " "
            + ofTriangle(new Stranger())
            + " "
            + ofTriangle(square));
  }

  static void run(int rounds) {
    for (int i = 0; i < rounds; i++) round();
  }

  static Shape hidden() throws Exception {
    try (InputStream in = Callers.class.getResourceAsStream("Passing.class")) {
      Class<?> type =
          MethodHandles.lookup().defineHiddenClass(in.readAllBytes(), true).lookupClass();
      return (Shape) type.getDeclaredConstructor().newInstance();
    }
  }

  static boolean lacks(String log, String text) throws Exception {
    return !Files.readString(Path.of(log)).contains(text);
  }
}

class Passing implements Callers.Shape {
  public int sides() {
    return 20;
  }
}

class Lost implements Callers.Shape {
  public int sides() {
    return 30;
  }
}
