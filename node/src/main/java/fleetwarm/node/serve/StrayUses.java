package fleetwarm.node.serve;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.replica.LastUse;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Lists;
import fleetwarm.node.store.Shelf;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The uses of builds of which this node had nothing, as while it was cut off. They count once it
 * has copied the build. Anybody can ask for any fingerprint, so it keeps only the latest. {@link
 * Usage} guards it.
 */
final class StrayUses {
  private static final String NOTE = "stray uses";
  private static final int MOST = 1_024;
  private static final long SAVE_MS = 10_000;

  private final Map<BuildId, LastUse> latestLast = new LinkedHashMap<>();
  private boolean hasNews;

  StrayUses(Shelf shelf) {
    byte[] saved = shelf.note(NOTE);
    if (saved != null) {
      Lists.read(new ByteReader(saved), LastUse::read).forEach(this::add);
    }
    hasNews = false;
  }

  void add(LastUse use) {
    LastUse last = latestLast.remove(use.build());
    latestLast.put(use.build(), use);
    if (latestLast.size() > MOST) {
      latestLast.remove(latestLast.keySet().iterator().next());
    }
    hasNews |= last == null || last.atEpochMs() / SAVE_MS != use.atEpochMs() / SAVE_MS;
  }

  /** Gives 0 if there is none. */
  long atMs(BuildId build) {
    LastUse use = latestLast.get(build);
    return use == null ? 0 : use.atEpochMs();
  }

  void save(ServingContext context) {
    if (hasNews) {
      hasNews = false;
      ByteWriter out = new ByteWriter();
      Lists.write(out, List.copyOf(latestLast.values()), LastUse::write);
      context.replica().withStore(store -> store.writeNote(NOTE, out.toByteArray()));
    }
  }
}
