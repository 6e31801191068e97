package fleetwarm.client;

import fleetwarm.protocol.Entry;
import java.util.ArrayList;
import java.util.List;

/**
 * An even sample of the entries that this process has saved. A cluster that has accepted a loss may
 * lack them, and a final note must not speak for code that is gone. It belongs to one thread.
 */
final class Witnesses {
  /** Half as many are always kept, so no run of over 2% of the entries goes missing unnoticed. */
  private static final int MOST = 128;

  private List<Entry> sample = new ArrayList<>();
  private long count;
  private long stride = 1;

  void add(List<Entry> saved) {
    for (Entry entry : saved) {
      if (count++ % stride == 0) {
        sample.add(entry);
      }
      if (sample.size() == MOST) {
        thin();
      }
    }
  }

  /** Publishes them again without their chunks, which only nodes that have those acknowledge. */
  boolean areStillSaved(MajoritySender sender) throws InterruptedException {
    Parcel parcel = new Parcel();
    for (Entry entry : sample) {
      parcel.add(entry, List.of());
    }
    return sample.isEmpty() || sender.deliverOnce(parcel);
  }

  private void thin() {
    List<Entry> half = new ArrayList<>();
    for (int i = 0; i < sample.size(); i += 2) {
      half.add(sample.get(i));
    }
    sample = half;
    stride *= 2;
  }
}
