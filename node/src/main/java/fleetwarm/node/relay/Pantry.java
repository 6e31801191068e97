package fleetwarm.node.relay;

import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps the segments that were asked for last. All who ask for one share its download. */
final class Pantry {
  /** Further segments are refused, and their instances go to the nodes. */
  private static final int MOST_DOWNLOADS = 256;

  private final long budgetBytes;
  private final Map<String, byte[]> oldestFirst = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<String, CompletableFuture<byte[]>> coming = new HashMap<>();
  private long bytes;

  Pantry(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** A download that fails is forgotten. */
  synchronized CompletableFuture<byte[]> get(
      String nonce, Supplier<CompletableFuture<byte[]>> download) {
    byte[] frame = oldestFirst.get(nonce);
    CompletableFuture<byte[]> known =
        frame != null ? CompletableFuture.completedFuture(frame) : coming.get(nonce);
    if (known != null) {
      return known;
    } else if (coming.size() == MOST_DOWNLOADS) {
      return CompletableFuture.failedFuture(new IOException("too many downloads are under way"));
    }
    CompletableFuture<byte[]> begun = download.get();
    coming.put(nonce, begun);
    var unused = begun.whenComplete((got, failure) -> end(nonce, got));
    return begun;
  }

  synchronized void forget(String nonce) {
    byte[] frame = oldestFirst.remove(nonce);
    bytes -= frame == null ? 0 : frame.length;
  }

  private synchronized void end(String nonce, byte @Nullable [] frame) {
    coming.remove(nonce);
    if (frame != null) {
      oldestFirst.put(nonce, frame);
      bytes += frame.length;
    }
    for (Iterator<byte[]> all = oldestFirst.values().iterator(); bytes > budgetBytes; ) {
      bytes -= all.next().length;
      all.remove();
    }
  }
}
