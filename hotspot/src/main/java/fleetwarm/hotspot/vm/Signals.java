package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Raw;
import java.util.Hashtable;
import java.util.Map;
import jdk.internal.misc.Signal;
import org.jspecify.annotations.Nullable;

/**
 * Notes which kinds of signal go to handlers in Java. It stands in for the table in which the JDK
 * looks up a signal's number as it arrives, and at no other time.
 */
@SuppressWarnings("JdkObsolete")
public final class Signals extends Hashtable<Object, Object> {
  private static final long serialVersionUID = 1;

  // The signals from the first to the second, and the third, end no process that lacks a handler.
  private static final int SIGCHLD = 17;
  private static final int SIGURG = 23;
  private static final int SIGWINCH = 28;

  private static volatile boolean sawHarmless;
  private static volatile boolean sawOther;

  /** Once it is set, each signal passes for this one, which can have no handler. */
  private static volatile @Nullable Signal unhandled;

  private Signals() {}

  /** Call it before main. */
  public static void watch() {
    long table = Raw.UNSAFE.objectFieldOffset(Signal.class, "signals");
    synchronized (Signal.class) {
      if (Raw.UNSAFE.getReference(Signal.class, table) instanceof Map<?, ?> known) {
        Signals watched = new Signals();
        // An iterator would load more of the JDK's classes.
        for (int number = 1; watched.size() < known.size(); number++) {
          Object signal = known.get(number);
          if (signal != null) {
            watched.put(number, signal);
          }
        }
        Raw.UNSAFE.putReferenceVolatile(Signal.class, table, watched);
      }
    }
  }

  /** From now on signals are only noted, as a service that has halted runs no handler. */
  public static void mute() {
    unhandled = new Signal("KILL");
  }

  /** Tells whether signals have come, and none of them can have asked the service to stop. */
  public static boolean wereAllHarmless() {
    return sawHarmless && !sawOther;
  }

  @Override
  public synchronized @Nullable Object get(Object key) {
    note((Integer) key);
    return unhandled != null ? unhandled : super.get(key);
  }

  private static void note(int number) {
    if (number == SIGWINCH || (number >= SIGCHLD && number <= SIGURG)) {
      sawHarmless = true;
    } else {
      sawOther = true;
    }
  }
}
