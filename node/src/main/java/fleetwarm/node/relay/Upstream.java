package fleetwarm.node.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import fleetwarm.client.Address;
import fleetwarm.protocol.Relaying;
import fleetwarm.protocol.Sealer;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Downloads segments, from none but the {@link Supplies}. Nodes whose packs are alike have the same
 * segments, so each comes from the near node that is least busy, and from another if that one fails
 * or lags. Any thread may call it, and its event loop does the work.
 */
final class Upstream {
  /** A node is near if its round trip is at most so much longer than the best one's. */
  private static final int NEAR_MS = 20;

  private final EventLoop loop;
  private final Supplies supplies;
  private final List<Supply> nodes;

  Upstream(List<Address> addresses, EventLoop loop, Executor lookups) {
    this.loop = loop;
    supplies = new Supplies(addresses, loop, lookups);
    nodes = supplies.all();
  }

  /** See {@link Supplies#start}. */
  CompletableFuture<Void> start() {
    var unused = loop.scheduleWithFixedDelay(this::tick, 0, Health.TICK_MS, MILLISECONDS);
    return supplies.start();
  }

  /** If more than a minority lag, it is their links or ours that are full, and no move helps. */
  private void tick() {
    long minority = (nodes.stream().filter(Supply::counts).count() - 1) / 2;
    if (countBad() > minority) {
      nodes.forEach(node -> node.health.shun(false));
    }
    for (Supply node : nodes) {
      boolean lags = node.health.tick(node.downloads > 0, node.source.receivedBytes());
      if (lags && countBad() + (node.health.isGood() ? 1 : 0) <= minority) {
        node.health.shun(true);
        node.source.abort();
      }
    }
  }

  private long countBad() {
    return nodes.stream().filter(node -> node.counts() && !node.health.isGood()).count();
  }

  /** Instances that ask the nodes in one order share a pack, even if the nodes' packs differ. */
  CompletableFuture<String> advice() {
    return CompletableFuture.supplyAsync(
        () -> nodes.stream().sorted(bestFirst()).map(Supply::name).collect(Collectors.joining(",")),
        loop);
  }

  private Comparator<Supply> bestFirst() {
    long bestMs =
        nodes.stream()
            .filter(node -> node.health.isGood())
            .mapToLong(node -> node.health.roundTripMs())
            .min()
            .orElse(0);
    return Comparator.comparing((Supply node) -> !node.health.isGood())
        .thenComparing(node -> node.health.roundTripMs() > bestMs + NEAR_MS);
  }

  /** {@code name} is of the node that named the segment, as the instance spells it. */
  CompletableFuture<byte[]> download(byte[] nonce, String name) {
    return CompletableFuture.completedFuture(name)
        .thenComposeAsync(supplies::meet, loop)
        .thenComposeAsync(met -> firstOf(new ArrayList<>(nodes), nonce, supplies.find(name)), loop);
  }

  private CompletableFuture<byte[]> firstOf(
      List<Supply> left, byte[] nonce, @Nullable Supply named) {
    Supply next =
        left.stream()
            .filter(node -> mayHave(node, named))
            .min(
                bestFirst()
                    .thenComparingInt(node -> node.downloads)
                    .thenComparing(node -> !node.equals(named)))
            .orElse(null);
    if (next == null && named != null && named.unlike.contains(named)) {
      // It lacks what it has named, so it may be a load balancer, and any member the one.
      return supplies
          .meetAll()
          .thenComposeAsync(met -> firstOf(new ArrayList<>(nodes), nonce, null), loop);
    } else if (next == null) {
      return CompletableFuture.failedFuture(new IOException("no node gave the segment"));
    }
    left.remove(next);
    return ask(next, nonce, named).exceptionallyCompose(failure -> firstOf(left, nonce, named));
  }

  /** The named node has just answered the instance, whatever its last probe found. */
  private static boolean mayHave(Supply node, @Nullable Supply named) {
    return (named == null || node.equals(named))
        ? !node.health.isShunned()
        : node.health.isGood() && !named.unlike.contains(node);
  }

  private static CompletableFuture<byte[]> ask(Supply node, byte[] nonce, @Nullable Supply named) {
    if (node.downloads++ == 0) {
      node.health.startWaiting(node.source.receivedBytes());
    }
    return node.source
        .get(Relaying.PATH + Relaying.hex(nonce))
        .whenComplete(
            (response, failure) -> {
              node.downloads--;
              if (failure != null && !node.health.isShunned()) {
                node.health.failed();
              }
            })
        .thenCompose(
            response -> {
              if (response.status() == 200 && isFrame(response.body(), nonce)) {
                return CompletableFuture.completedFuture(response.body());
              } else if (named != null) {
                named.unlike.add(node);
              }
              return CompletableFuture.failedFuture(new IOException("it has no such segment"));
            });
  }

  private static boolean isFrame(byte[] body, byte[] nonce) {
    return body.length >= Sealer.LENGTH_BYTES
        && Sealer.frameLength(body) == body.length
        && Arrays.equals(Sealer.nonce(body), nonce);
  }
}
