import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.MutableCallSite;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.regex.Pattern;
import jdk.internal.vm.annotation.Stable;

/** Ways from a secret to a static. The first word of each static's name is its level. */
class Leaks {
  static int secret() {
    return Integer.getInteger("pin", 7);
  }

  static String token() {
    return System.getProperty("token", "abc");
  }

  enum Mode {
    SLOW,
    FAST
  }

  record Pair(Object left, int right) {}

  static class Sources {
    static int counter;
    static final int PRIVATE_SETTING = secret();
    static final String PRIVATE_ENVIRONMENT = System.getenv("PATH");
    static final boolean PRIVATE_FLAG = Boolean.getBoolean("flag");
    static final long PRIVATE_CLOCK = System.nanoTime();
    static final int PRIVATE_PROCESSORS = Runtime.getRuntime().availableProcessors();
    static final int PRIVATE_RANDOM = new Random().nextInt();
    static final double PRIVATE_MATH_RANDOM = Math.random();
    static final int PRIVATE_COUNTER = counter++;
    static final int PRIVATE_IDENTITY = new Object().hashCode();
    static final int PRIVATE_HASH_OF_CLASS = Sources.class.hashCode();
    static final int PRIVATE_HASH_OF_ENUM = Mode.FAST.hashCode();
    static final int PRIVATE_HASH_OF_TYPE = MethodType.methodType(int.class).hashCode();
    static final int PRIVATE_HASH_OF_CLASSES = Arrays.hashCode(new Class<?>[] {Sources.class});
    static final String PRIVATE_TEXT_OF_OBJECT = "at " + new Object();
    static final String PRIVATE_TEXT_OF_ARRAY = "at " + new int[1];
    static final String PRIVATE_SALTED_ORDER = Set.of("a", "b", "c").iterator().next();
    static final String PRIVATE_BY_LOCALE = "title".toUpperCase();
    static final String PRIVATE_FORMATTED = String.format("%,d", 1000);
    static final byte[] PRIVATE_BY_CHARSET = "\u00e9".getBytes();
    static final Object PRIVATE_PLACEHOLDER = null;
    static int PRIVATE_VARIABLE = 1;
  }

  static class Derived {
    static final long PRIVATE_PRODUCT = 31L * Sources.PRIVATE_SETTING;
    static final int PRIVATE_LENGTH = token().length();
    static final int PRIVATE_HASH = token().hashCode();
    static final Integer PRIVATE_BOX = secret();
    static final String PRIVATE_JOINED = "Bearer " + token();
    static final String PRIVATE_COPY = new String(token().toCharArray());
    static final String PRIVATE_DECODED = new String(new byte[] {(byte) secret()});
    static final String PRIVATE_BUILT = new StringBuilder("a").append(secret()).toString();
    static final BigInteger PRIVATE_BIG = new BigInteger(token(), 36);
    static final Pattern PRIVATE_PATTERN = Pattern.compile(token());
    static final int[] PRIVATE_SIZED = new int[secret()];
    static final int[][] PRIVATE_GRID = new int[secret()][2];
    static final int PRIVATE_ROW = new int[2][secret()][0].length;
    static final int[] PRIVATE_CLONE = PRIVATE_SIZED.clone();
    static final int[] PRIVATE_RESIZED = Arrays.copyOf(new int[3], secret());
    static final int PRIVATE_LOOKED_UP = new int[] {4, 5, 6, 7, 8, 9, 10, 11}[secret()];
    static final char PRIVATE_DIGIT = "0123456789".charAt(secret());
    static final int[] LENGTH_KEY = {secret(), 2};
    static final int PRIVATE_PART = LENGTH_KEY[0];
  }

  static class Control {
    static final int PRIVATE_TERNARY = secret() > 3 ? 1 : 2;
    static final String PRIVATE_LITERAL = secret() > 3 ? "a" : "b";
    static final Mode PRIVATE_CONSTANT = secret() > 3 ? Mode.FAST : Mode.SLOW;
    static final Mode PRIVATE_BY_NAME = Mode.valueOf(System.getProperty("mode", "FAST"));
    static final Mode PRIVATE_BY_INDEX = Mode.values()[secret() & 1];
    static final Class<?> PRIVATE_CLASS = secret() > 3 ? int.class : long.class;
    static final int[] PRIVATE_EITHER = secret() > 3 ? new int[1] : new int[2];
    static final int PRIVATE_EARLY_RETURN = digit(token().charAt(0));
    static final int PRIVATE_SWITCHED =
        switch (token()) {
          case "abc" -> 1;
          default -> 2;
        };
    static final int PRIVATE_DISPATCHED = (secret() > 3 ? new One() : new Two()).getAsInt();
    static final int PRIVATE_RECURSED = count(secret());
    static final int PRIVATE_ASSIGNED;
    static final int PRIVATE_COUNTED;
    static final int PRIVATE_COUNTED_AFTER;
    static final int PRIVATE_BROKEN_OFF;
    static final long PRIVATE_BITS;
    static final int PRIVATE_LAGGING;
    static final int PRIVATE_IN_ARRAY;
    static final int PRIVATE_BY_CALLEE;
    static final String PRIVATE_APPENDED;
    static final int DEEP_AFTER_ALL;

    static {
      int secret = secret();
      if (secret > 3) {
        PRIVATE_ASSIGNED = 1;
      } else {
        PRIVATE_ASSIGNED = 2;
      }
      int counted = 0;
      while (counted < secret) {
        counted++;
      }
      PRIVATE_COUNTED = counted;
      int after = 0;
      do {
        after++;
      } while (after < secret);
      PRIVATE_COUNTED_AFTER = after;
      int i;
      for (i = 0; i < 100; i++) {
        if (i == secret) {
          break;
        }
      }
      PRIVATE_BROKEN_OFF = i;
      long bits = 0;
      for (int bit = 0; bit < 32; bit++) {
        if ((secret >> bit & 1) != 0) {
          bits |= 1L << bit;
        }
      }
      PRIVATE_BITS = bits;
      int first = 0;
      int second = 0;
      for (int round = 0; round < 3; round++) {
        first = second;
        second = secret;
      }
      PRIVATE_LAGGING = first;
      int[] cell = {0};
      int[] other = {0};
      StringBuilder text = new StringBuilder();
      if (secret > 3) {
        cell[0] = 1;
        text.append('x');
      }
      setUnless(other, secret);
      PRIVATE_IN_ARRAY = cell[0];
      PRIVATE_BY_CALLEE = other[0];
      PRIVATE_APPENDED = text.toString();
      DEEP_AFTER_ALL = Integer.bitCount(77);
    }

    static int digit(char c) {
      if (c == 'a') {
        return 10;
      }
      return 0;
    }

    static int count(int n) {
      return n == 0 ? 0 : 1 + count(n - 1);
    }

    static void setUnless(int[] cell, int secret) {
      if (secret == 0) {
        return;
      }
      cell[0] = 1;
    }
  }

  static class One implements IntSupplier {
    @Override
    public int getAsInt() {
      return 1;
    }
  }

  static class Two extends One {
    @Override
    public int getAsInt() {
      return 2;
    }
  }

  static class Peeking extends One {
    @Override
    public int getAsInt() {
      return secret();
    }

    @Override
    public String toString() {
      return token();
    }
  }

  static class Callbacks {
    static final int PRIVATE_OVERRIDDEN = ((One) new Peeking()).getAsInt();
    static final int PRIVATE_LAMBDA = ((IntSupplier) Leaks::secret).getAsInt();
    static final String PRIVATE_TO_STRING = "" + new Peeking();
    static final String PRIVATE_APPENDED = new StringBuilder().append(new Peeking()).toString();
    static final int PRIVATE_SUBCLASS = ((BigInteger) new BigInteger(token(), 36) {}).bitLength();
  }

  static class Exceptions {
    static final int PRIVATE_CAUGHT;
    static final int PRIVATE_PROGRESS;
    static final int PRIVATE_DIVIDED;
    static final int PRIVATE_HALF_DONE;
    static final int PRIVATE_THROWN;
    static final int PRIVATE_FAILED_CLASS;
    static final int DEEP_AFTER_ALL;

    static class Carrier extends RuntimeException {
      int[] cargo;
    }

    static class Picky {
      static {
        check();
      }

      static void touch() {}
    }

    static {
      int caught = 0;
      try {
        check();
      } catch (IllegalStateException e) {
        caught = 1;
      }
      PRIVATE_CAUGHT = caught;
      int progress = 0;
      try {
        for (; progress < 100; progress++) {
          token().charAt(progress);
        }
      } catch (RuntimeException e) {
        // The loop has found the length.
      }
      PRIVATE_PROGRESS = progress;
      int divided = 0;
      int divisor = secret() - 7;
      try {
        int unused = 1 / divisor;
        divided = 1;
      } catch (ArithmeticException e) {
        // The secret is 7.
      }
      PRIVATE_DIVIDED = divided;
      int[] cell = {0};
      try {
        setAndThrow(cell);
      } catch (IllegalStateException e) {
        // The cell tells why.
      }
      PRIVATE_HALF_DONE = cell[0];
      int[] cargo = {0};
      Carrier carrier = new Carrier();
      carrier.cargo = cargo;
      try {
        throw carrier;
      } catch (Carrier e) {
        e.cargo[0] = secret();
      }
      PRIVATE_THROWN = cargo[0];
      int failed = 0;
      try {
        Picky.touch();
      } catch (LinkageError e) {
        failed = 1;
      }
      PRIVATE_FAILED_CLASS = failed;
      DEEP_AFTER_ALL = Integer.bitCount(77);
    }

    static void check() {
      if (secret() == 7) {
        throw new IllegalStateException();
      }
    }

    static void setAndThrow(int[] cell) {
      if (secret() == 7) {
        cell[0] = 1;
        throw new IllegalStateException();
      }
    }
  }

  static class Injected {
    final int pin;
    int variable;

    Injected(int pin) {
      this.pin = pin;
    }
  }

  /** Whatever runs between this initializer and the next may write to these. */
  static class Shared {
    static final int[] LENGTH_TABLE = {1, 2};
    static final int[][] LENGTH_ROWS = {{1}};
    static final Injected DEEP_OBJECT = new Injected(1);
    static final Pair DEEP_HOLDS_ARRAY = new Pair(new int[] {1}, 2);
    static final AtomicInteger DEEP_ATOMIC = new AtomicInteger(1);
    static final StringBuilder VALUE_BUILDER = new StringBuilder("a");
    static final List<String> LIST = new ArrayList<>();
    static int variable = 1;
  }

  static class Mutation {
    static final int PRIVATE_ELEMENT = Shared.LENGTH_TABLE[0];
    static final int PRIVATE_ROW = Shared.LENGTH_ROWS[0].length;
    static final int PRIVATE_COPIED = Shared.LENGTH_TABLE.clone()[0];
    static final int PRIVATE_FIELD = Shared.DEEP_OBJECT.variable;
    static final int PRIVATE_HELD = ((int[]) Shared.DEEP_HOLDS_ARRAY.left())[0];
    static final int PRIVATE_ATOMIC = Shared.DEEP_ATOMIC.get();
    static final String PRIVATE_TEXT = Shared.VALUE_BUILDER.toString();
    static final int PRIVATE_SIZE = Shared.LIST.size();
    static final int PRIVATE_VARIABLE = Shared.variable;
    static final int[] LENGTH_OWN = {0};
    static final int PRIVATE_OWN = fillOwn();
    static final int PRIVATE_ALIASED;
    static final int PRIVATE_BY_LAMBDA;
    static final byte PRIVATE_BY_OPAQUE;
    static final int PRIVATE_BY_ARRAYCOPY;
    static final int PRIVATE_STORED_LATER;
    static final String PRIVATE_BY_GET_CHARS;
    static final int PRIVATE_THROUGH_LIST;
    static Object[] box;

    static {
      int[] aliased = {0};
      ((int[]) new Pair(aliased, 0).left())[0] = secret();
      PRIVATE_ALIASED = aliased[0];
      int[] captured = {0};
      ((Runnable) () -> captured[0] = secret()).run();
      PRIVATE_BY_LAMBDA = captured[0];
      byte[] salt = new byte[1];
      new Random().nextBytes(salt);
      PRIVATE_BY_OPAQUE = salt[0];
      int[] target = {0};
      System.arraycopy(new int[] {secret()}, 0, target, 0, 1);
      PRIVATE_BY_ARRAYCOPY = target[0];
      Object[] outer = new Object[1];
      box = outer;
      int[] inner = {0};
      outer[0] = inner;
      fillBox();
      PRIVATE_STORED_LATER = inner[0];
      char[] chars = new char[1];
      token().getChars(0, 1, chars, 0);
      PRIVATE_BY_GET_CHARS = new String(chars);
      int[] listed = {0};
      List.of(listed, listed).get(0)[0] = secret();
      PRIVATE_THROUGH_LIST = listed[0];
    }

    static int fillOwn() {
      ((Runnable) () -> LENGTH_OWN[0] = secret()).run();
      return LENGTH_OWN[0];
    }

    static void fillBox() {
      ((int[]) box[0])[0] = secret();
    }
  }

  enum Tariff {
    VALUE_BASIC(secret());

    final int cents;

    Tariff(int cents) {
      this.cents = cents;
    }
  }

  static class Holders {
    static final Pair VALUE_RECORD = new Pair("a", secret());
    static final Pair VALUE_NESTED = new Pair(new Pair(token(), 1), 1);
    static final Pair VALUE_ARRAY_LENGTH = new Pair(new int[secret()], 1);
    static final Pair VALUE_WITH_ENUM = new Pair(Tariff.VALUE_BASIC, 1);
    static final int PRIVATE_FROM_RECORD = VALUE_RECORD.right();
    static final int PRIVATE_FROM_ENUM = Tariff.VALUE_BASIC.cents;
    static final int PRIVATE_FROM_VALUES = Tariff.values()[0].cents;
    static final IntSupplier VALUE_LAMBDA = capture(secret());
    static final List<String> PRIVATE_LIST = List.of("a", token());
    static final List<String> PRIVATE_SPLIT = List.of(token().split(","));
    static final List<Pair> VALUE_LIST = List.of(VALUE_RECORD);
    static final Map<String, Integer> PRIVATE_MAP = Map.of("pin", secret());
    static final MethodHandle PRIVATE_CONSTANT = MethodHandles.constant(int.class, secret());
    static final MethodHandle PRIVATE_BOUND =
        MethodHandles.insertArguments(MethodHandles.identity(int.class), 0, secret());
    static final MethodHandle VALUE_BOUND = MethodHandles.identity(Pair.class).bindTo(VALUE_RECORD);
    static final MutableCallSite PRIVATE_SITE =
        new MutableCallSite(MethodHandles.constant(int.class, 1));
    static final MethodHandle PRIVATE_INVOKER = PRIVATE_SITE.dynamicInvoker();
    static final Pair DEEP_WITH_CLASS = new Pair(Leaks.class, 1);
    static final ThreadLocal<String> VALUE_HAS_A_HASH = new ThreadLocal<>();

    static IntSupplier capture(int value) {
      return () -> value;
    }
  }

  static class Aliases {
    static final int PRIVATE_EITHER_ARRAY;
    static final int PRIVATE_EITHER_OBJECT;
    static final int PRIVATE_IN_SHARED_ARRAY;
    static final int PRIVATE_IN_SHARED_OBJECT;
    static final int PRIVATE_BY_HASH_CODE;
    static final int PRIVATE_IN_A_CROWD;
    static final int PRIVATE_AFTER_BOUNDS_CHECK;

    static class Node {
      static final Object[] SLOTS = new Object[1];
      static final Node ROOT = new Node();
      int[] link;
      int number;

      static void fill() {
        ((int[]) SLOTS[0])[0] = secret();
        ROOT.link[0] = secret();
      }

      @Override
      public int hashCode() {
        return number = secret();
      }
    }

    static {
      int[] array = {0};
      (secret() > 3 ? array : new int[1])[0] = 1;
      PRIVATE_EITHER_ARRAY = array[0];
      Node node = new Node();
      (secret() > 3 ? node : new Node()).number = 1;
      PRIVATE_EITHER_OBJECT = node.number;
      int[] slotted = {0};
      int[] linked = {0};
      Node.SLOTS[0] = slotted;
      Node.ROOT.link = linked;
      Node.fill();
      PRIVATE_IN_SHARED_ARRAY = slotted[0];
      PRIVATE_IN_SHARED_OBJECT = linked[0];
      Node hashed = new Node();
      Set.of(hashed, 1, 2);
      PRIVATE_BY_HASH_CODE = hashed.number;
      Object[] crowd = new Object[2];
      addSixteen(crowd);
      addSixteen(crowd);
      addSixteen(crowd);
      addSixteen(crowd);
      int[] last = {0};
      crowd[1] = last;
      ((int[]) crowd[1])[0] = secret();
      PRIVATE_IN_A_CROWD = last[0];
      int[] reached = {0};
      int index = secret();
      try {
        (new int[3])[index] = 0;
        reached[0] = 1;
      } catch (ArrayIndexOutOfBoundsException e) {
        // The secret is 3 or more.
      }
      PRIVATE_AFTER_BOUNDS_CHECK = reached[0];
    }

    static void addSixteen(Object[] crowd) {
      addFour(crowd);
      addFour(crowd);
      addFour(crowd);
      addFour(crowd);
    }

    static void addFour(Object[] crowd) {
      crowd[0] = new Object();
      crowd[0] = new Object();
      crowd[0] = new Object();
      crowd[0] = new Object();
    }
  }

  /** The constructor lies deeper than calls are followed. */
  static class Unfollowed {
    static final Pair VALUE_PAIR = first();
    static final int PRIVATE_COMPONENT = VALUE_PAIR.right();

    static Pair first() {
      return second();
    }

    static Pair second() {
      return third();
    }

    static Pair third() {
      return fourth();
    }

    static Pair fourth() {
      return fifth();
    }

    static Pair fifth() {
      return sixth();
    }

    static Pair sixth() {
      return seventh();
    }

    static Pair seventh() {
      return eighth();
    }

    static Pair eighth() {
      return new Pair("a", secret());
    }
  }

  static class Lazy {
    static final Lazy VALUE_FILLED_LATER = new Lazy();
    static final Table VALUE_STABLE_ELEMENTS = new Table(new int[1]);
    @Stable int pin;

    record Table(@Stable int[] elements) {}
  }

  static class Mirrors {
    static final Object PRIVATE_LOADER =
        ((Class<?>) Holders.DEEP_WITH_CLASS.left()).getClassLoader();
    static final String PRIVATE_WITH_ADDRESS = ((Runnable) () -> {}).getClass().getName();
  }

  /** The values depend on which of the two is initialized first. */
  static class Hen {
    static final int PRIVATE_AGE = Egg.PRIVATE_AGE + 1;
  }

  static class Egg {
    static final int PRIVATE_AGE = Hen.PRIVATE_AGE + 1;
  }
}
