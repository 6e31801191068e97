package fleetwarm.node.replica;

import fleetwarm.node.replica.PeerMessage.Body;
import fleetwarm.node.replica.PeerMessage.GetChunks;
import fleetwarm.node.replica.PeerMessage.GetEntries;
import fleetwarm.node.replica.PeerMessage.LogPage;
import fleetwarm.node.replica.PeerMessage.Nothing;
import fleetwarm.node.replica.PeerMessage.ReadLog;
import fleetwarm.node.replica.PeerMessage.Values;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Hash;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers the pullers of other nodes, from what is durable. */
final class LogServer {
  private static final int NAMES_PER_PAGE = 8_192;
  private static final int BYTES_PER_REPLY = 1 << 20;

  private LogServer() {}

  static Body answer(Body request, Shelf shelf, Runs runs) {
    if (request instanceof ReadLog read) {
      Shelf.Page page = shelf.readLog(runs.translate(read.after()), NAMES_PER_PAGE);
      return new LogPage(page.records(), new Position(runs.current(), page.end()), page.isLast());
    }
    if (request instanceof GetEntries get) {
      return values(get.names(), name -> shelf.entryBytes(get.build(), name));
    }
    if (request instanceof GetChunks get) {
      return values(get.hashes(), hash -> shelf.chunk(get.build(), hash));
    }
    return new Nothing();
  }

  private static Values values(List<Hash> hashes, Function<Hash, byte @Nullable []> read) {
    List<byte[]> values = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < hashes.size() && bytes < BYTES_PER_REPLY; i++) {
      byte[] value = read.apply(hashes.get(i));
      if (value == null) {
        break;
      }
      values.add(value);
      bytes += value.length;
    }
    return new Values(values);
  }
}
