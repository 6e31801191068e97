package fleetwarm.lab.fuzz.process;

import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.PartChunk;
import fleetwarm.protocol.Received;
import fleetwarm.protocol.Segment;
import fleetwarm.protocol.SegmentReader;
import fleetwarm.protocol.SegmentWriter;
import fleetwarm.sharing.Offer;
import fleetwarm.sharing.ReceivedOffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Entries in the real format of a pack, so that they share claims and parts as in production. */
public final class Pack {
  /** For packs whose publisher and consumer are of one build. */
  public static final Hash ONE_BUILD = Hash.of(new byte[0]);

  private final List<Segment> segments;
  private final Map<Hash, byte[]> chunks = new HashMap<>();

  public Pack(Hash fingerprint, List<Published> entries) {
    SegmentWriter writer = new SegmentWriter(fingerprint);
    for (Published entry : entries) {
      Label label = new Label(fingerprint, entry.name(), "", 0, 0);
      List<Hash> parts = entry.parts().stream().map(part -> store(PartChunk.encode(part))).toList();
      writer.add(
          Entry.of(label, store(entry.payload()), parts),
          hash -> Objects.requireNonNull(chunks.get(hash)));
    }
    segments = writer.flush();
  }

  /** Packs entries and reads them again. */
  public static List<Offer> offers(List<Published> entries) {
    return new Pack(ONE_BUILD, entries).read(ONE_BUILD);
  }

  /** Reads the pack as an instance with the given fingerprint does. */
  public List<Offer> read(Hash fingerprint) {
    SegmentReader reader = new SegmentReader(fingerprint);
    List<Received> entries = new ArrayList<>();
    segments.forEach(segment -> entries.addAll(reader.read(segment)));
    return ReceivedOffer.listOf(entries);
  }

  private Hash store(byte[] bytes) {
    Chunk chunk = Chunk.of(bytes);
    chunks.put(chunk.hash(), bytes);
    return chunk.hash();
  }
}
