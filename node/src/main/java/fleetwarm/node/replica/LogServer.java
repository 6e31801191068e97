package fleetwarm.node.replica;

import fleetwarm.node.replica.PeerMessage.Body;
import fleetwarm.node.replica.PeerMessage.GetChunks;
import fleetwarm.node.replica.PeerMessage.GetEntries;
import fleetwarm.node.replica.PeerMessage.LogPage;
import fleetwarm.node.replica.PeerMessage.Nothing;
import fleetwarm.node.replica.PeerMessage.ReadLog;
import fleetwarm.node.replica.PeerMessage.Several;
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
    if (request instanceof Several several) {
      return answerEach(several.bodies(), shelf);
    }
    return request instanceof Nothing
        ? new Several(List.of())
        : get(request, shelf, BYTES_PER_REPLY);
  }

  private static Several answerEach(List<Body> requests, Shelf shelf) {
    List<Body> replies = new ArrayList<>();
    long roomBytes = BYTES_PER_REPLY;
    for (int i = 0; i < requests.size() && roomBytes > 0; i++) {
      Body reply = get(requests.get(i), shelf, roomBytes);
      replies.add(reply);
      roomBytes -= reply instanceof Values found ? found.bytes() : 0;
    }
    return new Several(replies);
  }

  private static Body get(Body request, Shelf shelf, long roomBytes) {
    if (request instanceof GetEntries get) {
      return values(get.names(), roomBytes, name -> shelf.entryBytes(get.build(), name));
    }
    if (request instanceof GetChunks get) {
      return values(get.hashes(), roomBytes, hash -> shelf.chunk(get.build(), hash));
    }
    return new Nothing();
  }

  private static Values values(
      List<Hash> hashes, long roomBytes, Function<Hash, byte @Nullable []> read) {
    List<byte[]> values = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < hashes.size() && bytes < roomBytes; i++) {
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
