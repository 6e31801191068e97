package programs;

import static support.Check.*;

import java.util.*;
import java.util.function.*;
import support.*;

/** When initializers run, in which order, and what is left when one fails. */
public class Initializers {
  static int note(String text) {
    say(text);
    return text.length();
  }

  interface Plain {
    int A = note("Plain");
  }

  interface WithDefault {
    int B = note("WithDefault");

    default void method() {}
  }

  static class Parent {
    static int inherited = note("Parent");
  }

  static class Child extends Parent implements Plain, WithDefault {
    static final String CONSTANT = "constant";

    static {
      note("Child");
    }
  }

  static class Egg {
    static int value = Hen.value + 1;
  }

  static class Hen {
    static int value = Egg.value + 10;
  }

  static class Fails {
    static Object leaked = survivor = new Fails();
    static int value = 1 / Integer.parseInt("0");

    String describe(int n) {
      return "still here " + n;
    }
  }

  static class Heir extends Fails {}

  static class FailsWithError {
    static {
      if (true) throw new AssertionError("as it is");
    }
  }

  record FailedRecord(int n) {
    static {
      survivingRecord = new FailedRecord(2);
      if (true) throw new IllegalStateException();
    }
  }

  static Fails survivor;
  static Object survivingRecord;

  static void twice(Value use) {
    for (int i = 0; i < 2; i++) {
      try {
        say(use.get());
      } catch (Throwable e) {
        say(
            e.getClass(),
            e instanceof ExceptionInInitializerError wrapper
                ? wrapper.getException().getClass()
                : "");
      }
    }
  }

  public static void main(String[] args) {
    say(Child.CONSTANT, new Child[1].length, Child.class, args instanceof Object);
    say(Child.inherited);
    say(new Child() != null);
    say(Child.A);
    say(Egg.value, Hen.value);
    twice(() -> Fails.value);
    twice(Heir::new);
    say(survivor.describe(1));
    twice(FailsWithError::new);
    twice(() -> new FailedRecord(1));
    say(survivingRecord, survivingRecord.hashCode());
  }
}
