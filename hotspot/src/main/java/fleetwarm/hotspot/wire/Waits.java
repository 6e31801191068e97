package fleetwarm.hotspot.wire;

import fleetwarm.hotspot.machine.Raw;
import java.util.BitSet;

/** Finds the descriptors for whose input suspended threads wait. */
public final class Waits {
  private static final int POLL_FD_BYTES = 8;

  private Waits() {}

  /** They must be inside the JDK's native methods, whose arguments stay where they are. */
  public static BitSet of(BitSet threads) {
    BitSet awaited = new BitSet();
    for (int id = threads.nextSetBit(0); id >= 0; id = threads.nextSetBit(id + 1)) {
      String[] call = Proc.callOf(id);
      switch (call[0]) {
        // read, readv, accept, recvfrom and recvmsg.
        case "0", "19", "43", "45", "47" -> awaited.set(Integer.decode(call[1]));
        case "7" -> addPolled(Long.decode(call[1]), Integer.decode(call[2]), awaited);
        case "232", "281", "441" -> addWatched(Integer.decode(call[1]), awaited);
        default -> {}
      }
    }
    return awaited;
  }

  /** Adds all that any epoll watches, as a selector may have been stopped between two waits. */
  public static void addAllWatched(BitSet awaited) {
    for (int descriptor : Proc.descriptors()) {
      addWatched(descriptor, awaited);
    }
  }

  private static void addPolled(long list, int count, BitSet awaited) {
    for (long at = list; at < list + (long) count * POLL_FD_BYTES; at += POLL_FD_BYTES) {
      awaited.set(Math.max(0, Raw.i4(at)));
    }
  }

  private static void addWatched(int epoll, BitSet awaited) {
    String[] rows = Proc.ofDescriptor(epoll).split("\ntfd:", -1);
    for (int i = 1; i < rows.length; i++) {
      String row = rows[i].strip();
      int watched = Integer.parseInt(row.substring(0, row.indexOf(' ')));
      if (!awaited.get(watched)) {
        awaited.set(watched);
        addWatched(watched, awaited); // Virtual threads wait at an epoll of epolls.
      }
    }
  }
}
