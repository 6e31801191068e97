package com.example.kernels;

import java.io.Serializable;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.function.IntUnaryOperator;

/** Kernels on ways to reach other code. */
final class CallKernels {
  private CallKernels() {}

  /** A method that was looked up once. */
  static final class Reflect extends Kernel {
    static final Method LENGTH = lengthOfAString();

    static Method lengthOfAString() {
      try {
        return String.class.getMethod("length");
      } catch (NoSuchMethodException e) {
        throw new IllegalStateException(e);
      }
    }

    @Override
    long run(int i) {
      long t = 0;
      try {
        for (int j = 0; j < 16; j++) {
          t += (Integer) LENGTH.invoke(words[(i + j) & 63]);
        }
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
      return t;
    }
  }

  /** Calls through a dynamic proxy. */
  static final class Proxied extends Kernel {
    IntUnaryOperator proxy =
        (IntUnaryOperator)
            Proxy.newProxyInstance(
                Proxied.class.getClassLoader(),
                new Class<?>[] {IntUnaryOperator.class},
                (self, method, arguments) -> (Integer) arguments[0] & 63);

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 16; j++) {
        t += proxy.applyAsInt(ints[(i + j) & 255]);
      }
      return t;
    }
  }

  /** The methods that a record gets by invokedynamic. */
  static final class Records extends Kernel {
    record Key(String user, int shard, long day) {}

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 16; j++) {
        Key key = new Key(words[(i + j) & 63], j, i & 7);
        t += key.equals(new Key(words[i & 63], j, 3)) ? 1 : key.hashCode();
      }
      return t;
    }
  }

  /** Tests for interfaces. */
  static final class Instanceof extends Kernel {
    Object[] things = {"a", 1, List.of(1), new ArrayList<>(), new Object(), 2.0, new int[0], 'c'};

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 32; j++) {
        Object thing = things[(i + j) & 7];
        t +=
            thing instanceof RandomAccess
                ? 1
                : thing instanceof Comparable ? 2 : thing instanceof Serializable ? 3 : 4;
      }
      return t;
    }
  }

  /** A chain of optional values. */
  static final class Optionals extends Kernel {
    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 16; j++) {
        t +=
            Optional.of(words[(i + j) & 63])
                .filter(w -> w.charAt(4) != '-')
                .map(String::length)
                .orElse(-1);
      }
      return t;
    }
  }

  /** A sort by a chain of comparators. */
  static final class Comparators extends Kernel {
    static final Comparator<String> ORDER =
        Comparator.comparingInt(String::length).thenComparing(Comparator.reverseOrder());

    @Override
    long run(int i) {
      List<String> some = new ArrayList<>(List.of(words).subList(i & 31, (i & 31) + 24));
      some.sort(ORDER);
      return some.get(12).hashCode();
    }
  }

  /** A recursion that branches. */
  static final class Recursion extends Kernel {
    static int paths(int n) {
      return n < 2 ? 1 : paths(n - 1) + paths(n - 2);
    }

    @Override
    long run(int i) {
      return paths(10 + (i & 3));
    }
  }

  /** An exception without a stack trace, which its caller catches. */
  static final class Throws extends Kernel {
    static final class Refused extends RuntimeException {
      Refused() {
        super(null, null, false, false);
      }
    }

    static int admit(int value) {
      if ((value & 7) == 0) {
        throw new Refused();
      }
      return Objects.checkIndex(value & 15, 16);
    }

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 16; j++) {
        try {
          t += admit(ints[(i + j) & 255]);
        } catch (Refused e) {
          t--;
        }
      }
      return t;
    }
  }
}
