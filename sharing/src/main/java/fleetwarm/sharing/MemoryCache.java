package fleetwarm.sharing;

import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.PartChunk;
import fleetwarm.protocol.Received;
import fleetwarm.protocol.Segment;
import fleetwarm.protocol.SegmentReader;
import fleetwarm.protocol.SegmentWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A cache of one build inside this process, for a runtime's tests. Entries pass through the real
 * format of a pack. Every instance is told that it is alone, and a draft is saved and delivered at
 * once, on the publisher's thread. Any thread may call it.
 */
public final class MemoryCache {
  private static final Hash BUILD = Hash.of(new byte[0]);

  private final Map<Hash, byte[]> chunks = new HashMap<>();
  private final SegmentWriter writer = new SegmentWriter(BUILD);
  private final SegmentReader reader = new SegmentReader(BUILD);
  private final List<Offer> entries = new ArrayList<>();
  private final List<Connection> connections = new ArrayList<>();

  /** Returns the transport for one more instance. */
  public Transport connect() {
    return new Connection();
  }

  /** The distinct variants that have been published, in order. */
  public synchronized List<Offer> entries() {
    return List.copyOf(entries);
  }

  /** Saves an entry as if another instance had published it. */
  public synchronized void add(String routine, byte[] payload, List<List<byte[]>> parts) {
    int known = entries.size();
    store(routine, payload, parts);
    connections.forEach(connection -> connection.deliver(entries.subList(known, entries.size())));
  }

  private long store(String routine, byte[] payload, List<List<byte[]>> parts) {
    List<Hash> hashes = parts.stream().map(part -> store(PartChunk.encode(part))).toList();
    Entry entry = Entry.of(new Label(BUILD, routine, "", 0, 0), store(payload), hashes);
    writer.add(entry, hash -> Objects.requireNonNull(chunks.get(hash)));
    for (Segment segment : writer.flush()) {
      List<Received> received = reader.read(segment);
      entries.addAll(ReceivedOffer.listOf(received));
    }
    return entry.variant();
  }

  private Hash store(byte[] bytes) {
    Hash hash = Chunk.of(bytes).hash();
    chunks.put(hash, bytes);
    return hash;
  }

  private final class Connection implements Transport {
    private final Set<Long> own = new HashSet<>();
    private @Nullable Inbox inbox;
    private int saved;

    @Override
    public void start(Inbox started) {
      synchronized (MemoryCache.this) {
        inbox = started;
        connections.add(this);
        deliver(entries);
        started.packEnds();
        started.crowd(1);
      }
    }

    @Override
    public Parcel publish(Draft draft, long notBeforeNs) {
      synchronized (MemoryCache.this) {
        int known = entries.size();
        own.add(store(draft.routine(), draft.payload(), draft.parts()));
        saved++;
        connections.forEach(other -> other.deliver(entries.subList(known, entries.size())));
      }
      return Parcel.SAVED;
    }

    @Override
    public void requestVariants(String routine) {
      synchronized (MemoryCache.this) {
        deliver(entries.stream().filter(entry -> entry.routine().equals(routine)).toList());
      }
    }

    @Override
    public void addStatistics(Map<String, Number> statistics) {
      synchronized (MemoryCache.this) {
        statistics.put("published_saved", saved);
      }
    }

    @Override
    public void close() {
      synchronized (MemoryCache.this) {
        connections.remove(this);
      }
    }

    private void deliver(List<Offer> offers) {
      Objects.requireNonNull(inbox)
          .deliver(offers.stream().filter(one -> !own.contains(one.variant())).toList());
    }
  }
}
