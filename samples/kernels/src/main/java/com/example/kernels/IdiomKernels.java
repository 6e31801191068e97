package com.example.kernels;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.time.LocalDate;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntUnaryOperator;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;

/** Kernels on habits of services' own code. */
final class IdiomKernels {
  private IdiomKernels() {}

  /** Conversions between units of time. */
  static final class Units extends Kernel {
    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 32; j++) {
        int value = ints[(i + j) & 255];
        t += TimeUnit.NANOSECONDS.toMillis(value) + TimeUnit.SECONDS.toMillis(value);
      }
      return t;
    }
  }

  /** Arithmetic on dates. */
  static final class Dates extends Kernel {
    @Override
    long run(int i) {
      LocalDate day = LocalDate.ofEpochDay(ints[i & 255] & 0x7FFF);
      LocalDate due = day.plus(3, ChronoUnit.MONTHS).with(ChronoField.DAY_OF_MONTH, 1);
      return ChronoUnit.DAYS.between(day, due) + due.get(ChronoField.DAY_OF_WEEK);
    }
  }

  /** A set and a map of an enum's constants. */
  static final class EnumMaps extends Kernel {
    enum State {
      NEW,
      PAID,
      SENT,
      LOST
    }

    static final State[] STATES = State.values();
    static final Set<State> OPEN = EnumSet.of(State.NEW, State.PAID);
    final Map<State, String> names = new EnumMap<>(Map.of(State.NEW, "new", State.PAID, "paid"));

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 32; j++) {
        State state = STATES[(i + j) & 3];
        t += OPEN.contains(state) ? names.get(state).length() : j;
      }
      return t;
    }
  }

  /** Patterns for the records of a sealed type. */
  static final class Sealed extends Kernel {
    sealed interface Event {}

    record Opened(int id) implements Event {}

    record Moved(int from, int to) implements Event {}

    record Closed(String why) implements Event {}

    Event[] events = {new Opened(1), new Moved(2, 5), new Closed("done"), new Moved(7, 3)};

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 32; j++) {
        Event event = events[(i + j) & 3];
        if (event instanceof Opened opened) {
          t += opened.id();
        } else if (event instanceof Moved moved) {
          t += moved.to() - moved.from();
        } else if (event instanceof Closed closed) {
          t += closed.why().length();
        }
      }
      return t;
    }
  }

  /** Lines for a log that is turned off. */
  static final class Logging extends Kernel {
    static final Logger LOG = Logger.getLogger("kernels");
    static final boolean TRACES = Boolean.getBoolean("traces");

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 32; j++) {
        String word = words[(i + j) & 63];
        if (TRACES || LOG.isLoggable(Level.FINE)) {
          LOG.fine(word);
        }
        t += word.length();
      }
      return t;
    }
  }

  /** Windows of a configured length. */
  static final class Windows extends Kernel {
    static final long WINDOW_MS = Long.getLong("window", 60_000);

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 32; j++) {
        t += Math.floorDiv(1000L * ints[(i + j) & 255], WINDOW_MS);
      }
      return t;
    }
  }

  /** Settings in a static record. */
  static final class Settings extends Kernel {
    record Limits(int least, int most, int step) {}

    static final Limits LIMITS = new Limits(10, Integer.getInteger("most", 5000), 25);

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 32; j++) {
        int value = Math.max(ints[(i + j) & 255] >> 18, LIMITS.least());
        t += Math.min(value, LIMITS.most()) / LIMITS.step();
      }
      return t;
    }
  }

  /** A static function that is composed of others. */
  static final class Composed extends Kernel {
    static final IntUnaryOperator MIX =
        IntUnaryOperator.identity().andThen(v -> v ^ v >>> 16).andThen(v -> v * 31);

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 32; j++) {
        t += MIX.applyAsInt(ints[(i + j) & 255]);
      }
      return t;
    }
  }

  /** A static method handle with a bound argument. */
  static final class Bound extends Kernel {
    static final MethodHandle AT_LEAST = atLeast(7);

    static MethodHandle atLeast(int least) {
      try {
        var type = methodType(int.class, int.class, int.class);
        MethodHandle max = MethodHandles.lookup().findStatic(Math.class, "max", type);
        return MethodHandles.insertArguments(max, 0, least);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }

    @Override
    long run(int i) {
      long t = 0;
      try {
        for (int j = 0; j < 32; j++) {
          t += (int) AT_LEAST.invokeExact(ints[(i + j) & 255]);
        }
      } catch (Throwable e) {
        throw new IllegalStateException(e);
      }
      return t;
    }
  }

  /** A sorted map and a heap of boxed times. */
  static final class Timers extends Kernel {
    final NavigableMap<Long, String> slots = new TreeMap<>();
    final Queue<Long> due = new PriorityQueue<>();

    Timers() {
      IntStream.range(0, 64).forEach(k -> slots.put(1024L * k, words[k]));
    }

    @Override
    long run(int i) {
      for (int j = 0; j < 16; j++) {
        due.add(ints[(i + j) & 255] & 0xFFFFL);
      }
      long t = 0;
      while (!due.isEmpty()) {
        t = 3 * t + slots.floorEntry(due.remove()).getValue().length();
      }
      return t;
    }
  }

  /** A line with an id, which is written and read again. */
  static final class Fields extends Kernel {
    static final Set<String> KINDS = Set.of("order", "refund", "fee");

    @Override
    long run(int i) {
      String line = String.join(",", "refund", new UUID(i, ints[i & 255]).toString(), "1250");
      String[] fields = line.split(",", -1);
      long amount = KINDS.contains(fields[0]) ? Long.parseLong(fields[2]) : 0;
      return amount + UUID.fromString(fields[1]).hashCode();
    }
  }

  /** A static counter of events. */
  static final class Counters extends Kernel {
    static final LongAdder EVENTS = new LongAdder();

    @Override
    long run(int i) {
      for (int j = 0; j < 16; j++) {
        EVENTS.add(i & j);
      }
      return EVENTS.sumThenReset();
    }
  }
}
