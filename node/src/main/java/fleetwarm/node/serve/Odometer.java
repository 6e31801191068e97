package fleetwarm.node.serve;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Shelf;
import fleetwarm.node.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * A clock of the data folder that never runs fast, whatever the wall clock does. It goes by the
 * kernel's steady clock, so between two boots it stands still.
 */
final class Odometer {
  private static final String NOTE = "odometer";

  private final LongSupplier clockMs;
  private final String boot;
  private final long zeroMs;

  /** {@code boot} names the origin of the clock, or is empty if that is not known. */
  Odometer(Shelf shelf, LongSupplier clockMs, String boot) {
    this.clockMs = clockMs;
    this.boot = boot;
    long nowMs = clockMs.getAsLong();
    long readingMs = 0;
    byte[] saved = shelf.note(NOTE);
    if (saved != null) {
      ByteReader in = new ByteReader(saved);
      readingMs = in.unsigned();
      long sinceMs = nowMs - in.unsigned();
      readingMs += !boot.isEmpty() && boot.equals(in.string()) ? Math.max(0, sinceMs) : 0;
    }
    zeroMs = nowMs - readingMs;
  }

  static String thisBoot() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
    } catch (IOException hidden) {
      return "";
    }
  }

  long readingMs() {
    return clockMs.getAsLong() - zeroMs;
  }

  void save(Store store) {
    long nowMs = clockMs.getAsLong();
    ByteWriter out = new ByteWriter().unsigned(nowMs - zeroMs).unsigned(nowMs);
    store.writeNote(NOTE, out.string(boot).toByteArray());
  }
}
