package fleetwarm.hotspot.vm;

import fleetwarm.claims.Fact;
import fleetwarm.hotspot.machine.Raw;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells when a loader has defined a class of some name. It follows the list that each loader but
 * the boot loader keeps of its classes, so a class costs one step however many claims wait.
 */
public final class AwaitedClasses {
  /**
   * A class joins that list a moment before the VM can find it, so an arrival may be missed. So
   * often every wait ends.
   */
  private static final long SWEEP_NS = 2_000_000_000;

  /** It changes with each sweep. Whoever watches an arrival watches this too. */
  public final Fact sweep = new Fact();

  private final List<Reading> readings = new ArrayList<>();
  private long sweptNs = System.nanoTime();

  private static final class Reading {
    final VmLoader loader;

    /** By the {@link Digest} of the class's name. */
    final LongMap<Wait> waits = new LongMap<>();

    int next;

    Reading(VmLoader loader, int next) {
      this.loader = loader;
      this.next = next;
    }
  }

  private static final class Wait {
    /** Null once it has changed. */
    @Nullable Fact arrival = new Fact();
  }

  /**
   * A fact that changes when the loader defines a class with this internal name. Null if no such
   * news will come, so that the caller must poll.
   */
  public @Nullable Fact arrivalOf(VmLoader loader, String name) {
    Reading reading = readingOf(loader);
    if (reading == null) {
      return null;
    }
    long key = Digest.of(VmSymbol.bytesOf(name));
    Wait wait = reading.waits.get(key);
    if (wait == null) {
      wait = new Wait();
      reading.waits.put(key, wait);
    }
    return wait.arrival;
  }

  /** Changes the facts of the classes that have come since the last look. */
  public void look(long nowNs) {
    // A claim that is checked again may add a reading.
    for (int i = 0; i < readings.size(); i++) {
      readOn(readings.get(i));
    }
    if (nowNs - sweptNs >= SWEEP_NS) {
      sweptNs = nowNs;
      sweep.changed();
    }
  }

  private @Nullable Reading readingOf(VmLoader loader) {
    for (int i = 0; i < readings.size(); i++) {
      if (readings.get(i).loader == loader) {
        return readings.get(i);
      }
    }
    ClassLoader object = loader.get();
    if (object == null) {
      return null;
    }
    readings.add(new Reading(loader, VmLoader.classCount(object)));
    return readings.getLast();
  }

  private static void readOn(Reading reading) {
    ClassLoader loader = reading.loader.get();
    while (loader != null && VmLoader.classAt(loader, reading.next) instanceof Class<?> type) {
      reading.next++;
      long name = Raw.word(VmClass.addressOf(type) + VmClass.NAME);
      Wait wait = reading.waits.get(VmSymbol.digest(name));
      Fact arrival = wait == null ? null : wait.arrival;
      if (wait != null && arrival != null) {
        wait.arrival = null;
        arrival.changed();
      }
      Reference.reachabilityFence(type);
    }
  }
}
