import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.function.IntUnaryOperator;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import jdk.internal.misc.Unsafe;

/** Statics that follow from the build. The first word of each one's name is its level. */
class Constants {
  enum Feature {
    DEEP_QUOTES(true),
    DEEP_COMMENTS(false) {
      @Override
      public String toString() {
        return "comments";
      }
    };

    final boolean isDefault;
    final int mask = 1 << ordinal();

    Feature(boolean isDefault) {
      this.isDefault = isDefault;
    }

    static int defaults() {
      int flags = 0;
      for (Feature feature : values()) {
        if (feature.isDefault) {
          flags |= feature.mask;
        }
      }
      return flags;
    }
  }

  record Limit(String name, long most, Limit next) {}

  interface Inherited {
    int DEEP_WIDTH = Integer.numberOfTrailingZeros(64);
  }

  static class Plain implements Inherited {
    static final int DEEP_LITERAL = 42;
    static final String DEEP_TEXT = "text";
    static final long DEEP_COMPUTED = (1L << Integer.parseInt("20")) + Math.max(DEEP_LITERAL, 3);
    static final double DEEP_LOG = Math.log(2);
    static final int DEEP_INHERITED = DEEP_WIDTH + 1;
    static final Integer DEEP_BOX = 1000;
    static final Boolean DEEP_TRUE = Boolean.TRUE;
    static final Class<?> DEEP_CLASS = Plain.class;
    static final Class<?> DEEP_PRIMITIVE = int.class;
    static final String DEEP_NAME = Plain.class.getName() + "." + DEEP_COMPUTED + DEEP_BOX;
    static final String DEEP_UPPER = "title".toUpperCase(Locale.ROOT);
    static final int DEEP_LENGTH = DEEP_NAME.length();
    static final long DEEP_MILLIS = TimeUnit.SECONDS.toMillis(5);
    static final Duration DEEP_DURATION = Duration.ofSeconds(5);
    static final BigInteger DEEP_BIG = BigInteger.TEN.pow(20);
    static final BigDecimal DEEP_DECIMAL = new BigDecimal("0.5");
    static final Charset DEEP_CHARSET = Charset.forName("UTF-8");
    static final Pattern DEEP_PATTERN = Pattern.compile("a+");
    static final Object DEEP_MARKER = new Object();
    static final Class<?> DEEP_CLASS_OF = DEEP_MARKER.getClass();
    static final int DEEP_CHOSEN = DEEP_LENGTH > 3 ? 1 : 2;
    static final int DEEP_CHECKED = checked(5);

    static int checked(int value) {
      if (value > Integer.getInteger("most", 9)) {
        throw new IllegalArgumentException("too much: " + value);
      }
      return value;
    }
  }

  static class Tables {
    static final int[] LENGTH_FILLED = new int[256];
    static final long[] LENGTH_LITERAL = {1, 2, 3};
    static final char[] LENGTH_HEX = "0123456789abcdef".toCharArray();
    static final byte[] LENGTH_BYTES = "null".getBytes(UTF_8);
    static final int[] LENGTH_CLONE = LENGTH_FILLED.clone();
    static final int[] LENGTH_LONGER = Arrays.copyOf(LENGTH_FILLED, 300);
    static final String[][] LENGTH_GRID = new String[3][4];
    static final int DEEP_MASK = LENGTH_FILLED.length - 1;
    static final int DEEP_SUM;

    static {
      int sum = 0;
      int[] scratch = new int[8];
      Arrays.fill(scratch, 3);
      for (int i = 0; i < 256; i++) {
        LENGTH_FILLED[i] = i * i;
        sum += scratch[i & 7];
        if (Boolean.getBoolean("trace")) {
          System.out.println(i);
        }
      }
      DEEP_SUM = sum;
    }
  }

  static class Enums {
    static final Feature DEEP_CONSTANT = Feature.DEEP_COMMENTS;
    static final int DEEP_COUNT = Feature.values().length;
    static final int DEEP_ORDINAL = Feature.DEEP_COMMENTS.ordinal();
    static final String DEEP_NAME = Feature.DEEP_COMMENTS.name();
    static final int DEEP_DEFAULTS = Feature.defaults();
    static final Feature[] LENGTH_ALL = Feature.values();
  }

  static class Holders {
    static final Limit DEEP_RECORD = new Limit("a", 1, new Limit("b", 2, null));
    static final long DEEP_COMPONENT = DEEP_RECORD.next().most();
    static final List<Object> DEEP_LIST = List.of("a", 1, DEEP_RECORD, Feature.DEEP_QUOTES);
    static final Map<String, Integer> DEEP_MAP = Map.of("a", 1);
    static final IntUnaryOperator DEEP_LAMBDA = x -> x + 1;
    static final IntUnaryOperator DEEP_CAPTURING = adding(3);

    static IntUnaryOperator adding(int step) {
      return x -> x + step;
    }
  }

  static class Handles {
    volatile int state;
    static final Logger PRIVATE_LOG = Logger.getLogger("handles");
    static final VarHandle DEEP_STATE;
    static final MethodHandle DEEP_MAX;
    static final MethodHandle DEEP_BOUND;
    static final long DEEP_OFFSET;
    static final int DEEP_SHIFT;
    static final VarHandle DEEP_VIEW =
        MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    static final AtomicIntegerFieldUpdater<Handles> DEEP_UPDATER =
        AtomicIntegerFieldUpdater.newUpdater(Handles.class, "state");

    static {
      try {
        MethodHandles.Lookup lookup = MethodHandles.lookup();
        DEEP_STATE = lookup.findVarHandle(Handles.class, "state", int.class);
        MethodType type = MethodType.methodType(int.class, int.class, int.class);
        DEEP_MAX = lookup.findStatic(Math.class, "max", type);
        DEEP_BOUND = MethodHandles.insertArguments(DEEP_MAX, 0, 5);
        Unsafe unsafe = Unsafe.getUnsafe();
        DEEP_OFFSET = unsafe.objectFieldOffset(Handles.class.getDeclaredField("state"));
        DEEP_SHIFT = 31 - Integer.numberOfLeadingZeros(unsafe.arrayIndexScale(Object[].class));
      } catch (ReflectiveOperationException e) {
        PRIVATE_LOG.severe("no handles");
        throw new ExceptionInInitializerError(e);
      }
    }
  }

  static int switchOver(Feature feature, TimeUnit unit) {
    assert feature != null;
    switch (unit) {
      case DAYS:
        return 1;
      default:
        return 0;
    }
  }
}
