package fleetwarm.lab.herd;

import static java.util.Objects.requireNonNull;

import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Received;
import fleetwarm.protocol.Segment;
import fleetwarm.protocol.SegmentReader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What each sealed segment holds, decoded once for a whole crowd. Any thread may call it. */
final class SegmentIndex {
  /** A segment's routines, and the wall-clock times at which they were published. */
  record Contents(long chain, int[] routines, long[] publishedAtMs) {}

  private final Hash fingerprint;
  private final Map<ByteBuffer, Contents> byNonce = new ConcurrentHashMap<>();
  private final Map<Long, Segment> segments = new HashMap<>();
  private final Map<Long, Contents> byChain = new HashMap<>();
  private final Map<Long, SegmentReader> readers = new HashMap<>();

  SegmentIndex(Hash fingerprint) {
    this.fingerprint = fingerprint;
  }

  @Nullable Contents find(byte[] nonce) {
    return byNonce.get(ByteBuffer.wrap(nonce));
  }

  synchronized Contents add(byte[] nonce, Segment segment) {
    Contents contents = byChain.get(segment.chain());
    if (contents == null) {
      SegmentReader reader = readerAt(segment.previous());
      List<Received> entries = reader.read(segment);
      readers.put(segment.chain(), reader);
      segments.put(segment.chain(), segment);
      contents =
          new Contents(
              segment.chain(),
              entries.stream().mapToInt(entry -> SyntheticBuild.number(entry.routine())).toArray(),
              entries.stream().mapToLong(Received::hotness).toArray());
      byChain.put(segment.chain(), contents);
    }
    byNonce.put(ByteBuffer.wrap(nonce), contents);
    return contents;
  }

  /** Where a chain forks, its second branch needs a new reader that has read up to the fork. */
  private SegmentReader readerAt(long chain) {
    SegmentReader reader = readers.remove(chain);
    if (reader == null) {
      Deque<Segment> path = new ArrayDeque<>();
      for (long at = chain; at != 0; at = path.getFirst().previous()) {
        path.addFirst(requireNonNull(segments.get(at)));
      }
      reader = new SegmentReader(fingerprint);
      path.forEach(reader::read);
    }
    return reader;
  }
}
