package fleetwarm.node.serve;

import fleetwarm.node.store.Holding;
import fleetwarm.protocol.Hash;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Keeps what was read of each build, until that build changes. Any thread may call it. */
final class BuildCache<T> {
  private static final long SLOT_BYTES = 100;

  private record Kept<T>(Holding build, T value, long bytes) {}

  private final long mostBytes;
  private final Function<Holding, T> read;
  private final ToLongFunction<T> heapBytes;
  private final Map<Hash, Kept<T>> kept = new ConcurrentHashMap<>();
  private final AtomicLong keptBytes = new AtomicLong();

  BuildCache(long mostBytes, Function<Holding, T> read, ToLongFunction<T> heapBytes) {
    this.mostBytes = mostBytes;
    this.read = read;
    this.heapBytes = heapBytes;
  }

  T of(Holding build) {
    if (keptBytes.get() > mostBytes) {
      makeRoom();
    }
    return kept.compute(build.id().fingerprint(), (fingerprint, last) -> renew(build, last))
        .value();
  }

  private Kept<T> renew(Holding build, @Nullable Kept<T> last) {
    if (last != null && last.build().equals(build)) {
      return last;
    }
    T value = read.apply(build);
    long bytes = SLOT_BYTES + heapBytes.applyAsLong(value);
    keptBytes.addAndGet(bytes - (last == null ? 0 : last.bytes()));
    return new Kept<>(build, value, bytes);
  }

  /**
   * The same few go again and again, so a pass over too many builds still finds most of the rest.
   */
  private void makeRoom() {
    for (Iterator<Hash> all = kept.keySet().iterator();
        all.hasNext() && keptBytes.get() > mostBytes - mostBytes / 16; ) {
      Kept<T> gone = kept.remove(all.next());
      keptBytes.addAndGet(gone == null ? 0 : -gone.bytes());
    }
  }
}
