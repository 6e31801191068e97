package fleetwarm.lab.herd;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import fleetwarm.client.Address;
import fleetwarm.codec.ByteWriter;
import fleetwarm.lab.net.HttpCaller;
import fleetwarm.lab.support.LabException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Outgoing;
import fleetwarm.protocol.Relaying;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Sealer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * Reads a pack through a relay with a real client's requests. It decodes nothing, so that hundreds
 * fit on one machine, and it never leaves its relay.
 */
final class LightStart {
  private static final int SILENCE_MS = 100;
  private static final int LONGEST_FAVOUR_MS = 1_000;
  private static final int MOST_TRIES = 50;

  private record Named(Address node, Outgoing outgoing, Answer.Segments head, long tookMs) {}

  private final Sealer sealer;
  private final Hash build;
  private final List<Address> nodes;
  private final HttpCaller relay;

  /** Its connections stay open until then, since a node counts its crowd by those. */
  private final CompletableFuture<Boolean> done = new CompletableFuture<>();

  private long chain;

  LightStart(Sealer sealer, Hash build, List<Address> nodes, Address relay) {
    this.sealer = sealer;
    this.build = build;
    this.nodes = new ArrayList<>(nodes);
    this.relay = HttpCaller.connect(relay).join();
    Collections.shuffle(this.nodes);
  }

  void run() {
    Address failed = null;
    for (int tries = 0; tries < MOST_TRIES; tries++) {
      HttpCaller.Reply advice = relay.ask("GET", Relaying.NODES_PATH, "").join();
      List<Address> order =
          new ArrayList<>(advice.status() == 200 ? Address.parseList(advice.body()) : nodes);
      if (failed != null && order.remove(failed)) {
        order.add(failed);
      }
      Named named = race(order);
      failed = read(named) ? null : named.node;
      if (failed == null && named.head.position().length > 0) {
        relay.close();
        done.complete(true);
        return;
      }
    }
    throw new LabException("a pack did not come through its relay");
  }

  private Named race(List<Address> order) {
    CompletableFuture<Named> winner = new CompletableFuture<>();
    CompletableFuture<Named> first = ask(order.get(0));
    for (int i = 0; i < order.size() && !winner.isDone(); i++) {
      CompletableFuture.anyOf(
              winner, (i == 0 ? first : ask(order.get(i))).thenAccept(winner::complete))
          .orTimeout(i == 0 ? SILENCE_MS : 2 * SILENCE_MS, MILLISECONDS)
          .exceptionally(failure -> failure)
          .join();
    }
    Named won = winner.orTimeout(Stage.PATIENCE_MS, MILLISECONDS).join();
    return first
        .orTimeout(Math.min(2 * won.tookMs, LONGEST_FAVOUR_MS), MILLISECONDS)
        .exceptionally(failure -> won)
        .join();
  }

  private CompletableFuture<Named> ask(Address node) {
    Cursor cursor = new Cursor(chain, Cursor.START.position());
    Outgoing outgoing = new Outgoing(sealer, 0, new Request.Follow(build, "", cursor, 0));
    ByteWriter frame = new ByteWriter();
    long startMs = System.currentTimeMillis();
    return HttpCaller.connect(node)
        .thenCompose(
            caller -> {
              var unused = done.thenRun(caller::close);
              return caller.post(Relaying.QUERY, outgoing.body(), into(frame));
            })
        .thenApply(bytes -> (Answer.Segments) outgoing.openAnswer(frame.toByteArray()))
        .thenApply(head -> new Named(node, outgoing, head, System.currentTimeMillis() - startMs));
  }

  /** Returns whether all came. To go on later, it opens the last one that did. */
  private boolean read(Named named) {
    List<byte[]> nonces = named.head.nonces();
    int read = 0;
    while (read < nonces.size() && get(named, read, piece -> {})) {
      read++;
    }
    ByteWriter last = new ByteWriter();
    boolean goesOn = read < nonces.size() || named.head.position().length == 0;
    if (goesOn && read > 0 && get(named, read - 1, into(last))) {
      chain = named.outgoing.openSegment(nonces.get(read - 1), last.toByteArray()).chain();
    }
    return read == nonces.size();
  }

  private boolean get(Named named, int index, Consumer<ByteBuf> pieces) {
    List<byte[]> nonces = named.head.nonces();
    Map<String, String> headers =
        Map.of(
            Relaying.NODE_HEADER, named.node.toString(),
            Relaying.NEXT_HEADER, Relaying.next(nonces, index));
    try {
      relay.get(Relaying.PATH + Relaying.hex(nonces.get(index)), headers, pieces).join();
      return true;
    } catch (CompletionException noNodeGaveIt) {
      return false;
    }
  }

  private static Consumer<ByteBuf> into(ByteWriter bytes) {
    return piece -> bytes.raw(ByteBufUtil.getBytes(piece));
  }
}
