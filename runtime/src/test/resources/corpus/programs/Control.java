package programs;

import static support.Check.*;

import java.util.*;
import java.util.function.*;
import support.*;

/** Switches, loops, finally, try-with-resources, synchronized and assert. */
public class Control {
  enum Light {
    RED,
    AMBER,
    GREEN
  }

  record Resource(String name, boolean fails) implements AutoCloseable {
    @Override
    public void close() {
      say("close", name);
      if (fails) throw new IllegalStateException(name);
    }
  }

  static int dense(int n) {
    int r = 0;
    switch (n) {
      case -1:
        r++;
      case 0:
        r += 2;
        break;
      case 2:
        return 9;
      default:
        r = 5;
      case 3:
        r *= 7;
    }
    return r;
  }

  static int sparse(int n) {
    return switch (n) {
      case Integer.MIN_VALUE -> 1;
      case -1000, 1000 -> 2;
      case Integer.MAX_VALUE -> 3;
      default -> 4;
    };
  }

  static String words(String word) {
    return switch (word) {
      case "Aa" -> "first";
      case "BB" -> "same hash";
      case "" -> "empty";
      default -> {
        yield word + "?";
      }
    };
  }

  static int light(Light light) {
    return switch (light) {
      case RED -> 1;
      case AMBER, GREEN -> 2;
    };
  }

  static int boxed(Character c) {
    switch (c) {
      case 'a':
        return 1;
      default:
        return 0;
    }
  }

  @SuppressWarnings("finally")
  static int cleanUp(int n) {
    for (int i = 0; ; i++) {
      try {
        try {
          if (n == 0) return i;
          if (n == 1 && i < 2) continue;
          if (n == 2) break;
          throw new ArithmeticException("n" + n);
        } finally {
          say("inner", i);
          if (n == 3) return -3;
        }
      } catch (ArithmeticException | ArrayStoreException e) {
        say(e);
        return 7;
      } finally {
        say("outer");
      }
    }
    return 100;
  }

  static void resources(boolean body, boolean close) {
    try (Resource a = new Resource("a", close);
        Resource none = null;
        Resource b = new Resource("b", close)) {
      if (body) throw new UnsupportedOperationException("body");
    } catch (RuntimeException e) {
      say(e, Arrays.toString(e.getSuppressed()));
    }
  }

  static String tryAmongOperands(int n) {
    return new StringBuilder(
                switch (n) {
                  default -> {
                    try {
                      yield "q" + 10 / n;
                    } catch (ArithmeticException e) {
                      yield "zero";
                    }
                  }
                })
            .reverse()
        + "!";
  }

  static synchronized int recurse(int depth) {
    return recurse(depth + 1) + 1;
  }

  public static void main(String[] args) {
    for (int n : new int[] {-2, -1, 0, 1, 2, 3, 4, 1000, Integer.MIN_VALUE, Integer.MAX_VALUE})
      say(dense(n), sparse(n), cleanUp(n), tryAmongOperands(n));
    for (String word : new String[] {"Aa", "BB", "", "x", null}) show(() -> words(word));
    for (Light light : Arrays.copyOf(Light.values(), 4)) show(() -> light(light));
    show(() -> boxed('a'));
    show(() -> boxed(null));
    for (int i = 0; i < 4; i++) resources(i % 2 == 0, i < 2);
    rows:
    for (int i = 0; i < 5; i++) {
      int j = 0;
      do {
        if (j == 3) continue rows;
        if (i == 3) break rows;
        say(i, j);
      } while (++j <= i * 2);
    }
    for (Object lock : new Object[] {"lock", null})
      attempt(
          () -> {
            synchronized (lock) {
              say("locked");
              throw new Error();
            }
          });
    assert args.length > 5 : "assertions are off";
    show(() -> recurse(0));
    attempt(
        () -> {
          throw null;
        });
  }
}
