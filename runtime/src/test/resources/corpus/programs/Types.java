package programs;

import static support.Check.*;

import java.io.Serializable;
import java.util.*;
import java.util.function.*;
import support.*;

/** Dispatch, nested classes, enums, records, arrays and casts. */
public class Types {
  interface Named {
    default String name() {
      return "named";
    }
  }

  interface Left extends Named {
    @Override
    default String name() {
      return "left of " + Named.super.name();
    }
  }

  interface Right extends Named {}

  abstract static class Base implements Right, Cloneable {
    String field = "base";
    long count = 3;

    Base() {
      say("constructing", describe());
    }

    abstract Object describe();

    private String secret() {
      return "base secret";
    }

    static String hidden() {
      return "base static";
    }

    @Override
    protected Base clone() throws CloneNotSupportedException {
      return (Base) super.clone();
    }
  }

  static class Derived extends Base implements Left {
    String field = "derived";

    @Override
    String describe() {
      return field + super.field;
    }

    String secret() {
      return "derived secret";
    }

    static String hidden() {
      return "derived static";
    }
  }

  static class Outside extends elsewhere.Plugins {
    String local() {
      return "no override";
    }

    Object copy() throws Exception {
      return clone();
    }
  }

  enum Operation implements IntBinaryOperator, Named {
    PLUS("+") {
      public int applyAsInt(int a, int b) {
        return a + b;
      }
    },
    TIMES("*") {
      public int applyAsInt(int a, int b) {
        return a * b;
      }

      @Override
      public String toString() {
        return "times";
      }
    };
    final String sign;

    Operation(String sign) {
      this.sign = sign;
    }
  }

  enum Nothing {}

  record Empty() {}

  record All(boolean z, byte b, char c, short s, int i, long j, float f, double d, String text) {}

  record Pair<A, B>(A first, B second) {
    Pair {
      Objects.requireNonNull(first, "first");
    }
  }

  record Loud(int id) {
    @Override
    public boolean equals(Object other) {
      say("equals", id);
      return true;
    }

    @Override
    public int hashCode() {
      say("hashCode", id);
      return id;
    }

    @Override
    public String toString() {
      say("toString", id);
      return id == 0 ? null : "loud";
    }
  }

  int outer = 1;

  class Middle {
    int middle = 2;

    class Innermost extends Middle {
      int sum() {
        return outer++ + Middle.this.middle + middle;
      }
    }
  }

  static void records() {
    All[] all = {
      new All(true, (byte) -1, 'c', (short) -2, 3, 1L << 35, Float.NaN, 0.0, "t"),
      new All(true, (byte) -1, 'c', (short) -2, 3, 1L << 35, Float.NaN, -0.0, "t"),
      new All(false, (byte) 0, '0', (short) 0, 0, 0, 0, 0, null)
    };
    for (All a : all)
      say(
          a,
          a.hashCode(),
          a.equals(new All(a.z, a.b, a.c, a.s, a.i, a.j, a.f, a.d, a.text)),
          a.equals(all[0]),
          a.equals(null),
          a.equals("t"));
    Pair<Loud, Loud> pair = new Pair<>(new Loud(1), new Loud(0));
    say(
        pair,
        pair.hashCode(),
        pair.equals(new Pair<>(new Loud(3), new Loud(4))),
        pair.equals(pair),
        new Empty(),
        new Empty().equals(new Empty()),
        new Empty().hashCode(),
        pair instanceof Record);
    show(() -> new Pair<>(null, 1));
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  static void enums() {
    for (Operation op : Operation.values())
      say(
          op,
          op.name(),
          op.ordinal(),
          op.sign,
          op.applyAsInt(3, 4),
          op.compareTo(Operation.PLUS),
          op.getClass(),
          op.getDeclaringClass(),
          op.equals(op),
          op.hashCode() == System.identityHashCode(op));
    say(
        Operation.valueOf("TIMES"),
        Enum.valueOf(Operation.class, "PLUS"),
        Nothing.values().length,
        Operation.values() == Operation.values());
    try {
      Operation.valueOf("times");
    } catch (IllegalArgumentException e) {
      say(e);
    }
    show(() -> Operation.valueOf(null));
    show(() -> Enum.valueOf((Class) String.class, "x"));
    show(() -> ((Comparable) Operation.PLUS).compareTo(Control.Light.RED));
  }

  static void arrays() {
    int[][][] cube = new int[2][3][];
    cube[1][2] = new int[] {4};
    Object[] values = {
      cube,
      cube[0],
      new String[1][1],
      new Named[0],
      new Derived[0],
      new byte[0],
      "text",
      1,
      'c',
      new StringBuilder(),
      String.class,
      null
    };
    for (Object v : values)
      say(
          v instanceof Object[],
          v instanceof Object[][],
          v instanceof int[][],
          v instanceof Comparable[][],
          v instanceof Named[],
          v instanceof Cloneable,
          v instanceof Serializable,
          v instanceof CharSequence,
          v instanceof Number,
          v instanceof Comparable);
    int[][][] copy = cube.clone();
    say(
        copy != cube,
        copy[1] == cube[1],
        copy[1][2][0],
        cube.equals(copy),
        new double[2][0].length,
        new boolean[] {true}.clone()[0]);
    Object[] strings = new String[3];
    attempt(() -> strings[0] = 1);
    attempt(() -> strings[3] = 1);
    show(() -> cube[0][0][0]);
    show(() -> new int[0][-1]);
    show(() -> new Object[-1]);
    show(() -> (Integer[]) strings);
    show(() -> new long[Integer.MAX_VALUE]);
    attempt(() -> System.arraycopy(new Object[] {"a", 2, "c"}, 0, strings, 0, 3));
    say(strings);
    for (Object from :
        new Object[] {null, "text", new int[4], new long[4], new Object[4], new String[4]})
      for (Object to : new Object[] {null, new Object(), new int[4], new Integer[4]})
        for (int length : new int[] {-1, 0, 3, 4})
          attempt(
              () -> {
                System.arraycopy(from, 1, to, 0, length);
                say("copied");
              });
  }

  public static void main(String[] args) throws Exception {
    Derived derived = new Derived();
    Base base = derived;
    say(
        base.name(),
        base.describe(),
        base.field,
        derived.field,
        base.secret(),
        derived.secret(),
        Base.hidden(),
        Derived.hidden(),
        base.clone().describe(),
        base.clone().count,
        base.clone() == base,
        new Outside().callLocal());
    show(() -> new Outside().copy());
    Middle.Innermost innermost = new Types().new Middle().new Innermost();
    int captured = args.length + 5;
    class Local {
      int get() {
        return captured;
      }
    }
    var anonymous =
        new Local() {
          int more;

          {
            more = get() + 1;
          }
        };
    say(innermost.sum(), innermost.sum(), anonymous.more);
    records();
    enums();
    arrays();
  }
}
