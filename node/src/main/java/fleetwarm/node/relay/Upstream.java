package fleetwarm.node.relay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import fleetwarm.client.Address;
import fleetwarm.protocol.Relaying;
import fleetwarm.protocol.Roster;
import fleetwarm.protocol.Sealer;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Downloads segments, from no other addresses than the relay was given and those nodes call
 * members. Nodes whose packs are alike have the same segments, so each comes from the near node
 * that is least busy, and from another if that one fails or lags. Any thread may call it, and its
 * event loop does the work.
 */
final class Upstream {
  private static final int PROBE_MS = 2_000;

  /** A node is near if its round trip is at most so much longer than the best one's. */
  private static final int NEAR_MS = 20;

  private static final class Node {
    final Source source;
    final Health health = new Health();

    /** Those that have lacked a segment which this one named, since its last probe. */
    final Set<Node> unlike = new HashSet<>();

    int downloads;
    boolean hasLeft;

    Node(Source source) {
      this.source = source;
    }

    String name() {
      return source.address.toString();
    }
  }

  private final EventLoop loop;
  private final Executor lookups;
  private final int givenCount;

  /** In an order of this relay's own, so that hosts spread over the nodes. */
  private final List<Node> nodes = new ArrayList<>();

  private List<String> members = List.of();
  private String domain = "";

  Upstream(List<Address> addresses, EventLoop loop, Executor lookups) {
    this.loop = loop;
    this.lookups = lookups;
    givenCount = addresses.size();
    addresses.forEach(address -> nodes.add(new Node(new Source(address, loop))));
    Collections.shuffle(nodes);
  }

  /** Completes once every node has answered twice, or failed. A cold JVM's first timing is void. */
  CompletableFuture<Void> start() {
    List<Node> given = List.copyOf(nodes);
    var unused = loop.scheduleWithFixedDelay(this::tick, 0, Health.TICK_MS, MILLISECONDS);
    return probeAll(given)
        .thenCompose(cold -> probeAll(given))
        .thenRun(() -> given.forEach(this::probeLater));
  }

  private CompletableFuture<Void> probeAll(List<Node> given) {
    return CompletableFuture.allOf(
        given.stream().map(this::probe).toArray(CompletableFuture<?>[]::new));
  }

  private void probeLater(Node node) {
    Runnable again =
        () -> {
          var unused = probe(node).thenRun(() -> probeLater(node));
        };
    var unused = loop.schedule(again, PROBE_MS, MILLISECONDS);
  }

  private CompletableFuture<Boolean> probe(Node node) {
    return CompletableFuture.runAsync(node.source::lookUp, lookups)
        .thenComposeAsync(found -> timeARequest(node), loop);
  }

  private CompletableFuture<Boolean> timeARequest(Node node) {
    node.unlike.clear();
    long startNs = System.nanoTime();
    return node.source
        .get("/ready")
        .handle(
            (response, failure) -> {
              // A proxy that passes only the cache's paths says 4xx.
              if (failure == null && response.status() < 500) {
                node.health.answeredAProbeIn((System.nanoTime() - startNs) / 1_000_000);
              } else {
                node.health.failed();
              }
              // A removed node is not ready, but knows its successors.
              if (node.health.isGood() || nodes.stream().noneMatch(any -> any.health.isGood())) {
                var unused =
                    node.source.get(Roster.PATH).thenAccept(list -> noteMembers(node, list));
              }
              return node.health.isGood();
            });
  }

  private void noteMembers(Node asked, Source.Response list) {
    if (list.status() == 200) {
      List<String> before = members;
      List<Address> named =
          new String(list.body(), UTF_8)
              .lines()
              .limit(Roster.MOST_MEMBERS)
              .map(Address::parseOne)
              .toList();
      domain =
          named.stream()
              .map(asked.source.address::domainAddedTo)
              .filter(added -> !added.isEmpty())
              .findFirst()
              .orElse(domain);
      members = named.stream().map(member -> member.in(domain).toString()).toList();
      if (members.size() > givenCount) {
        for (String member : members) {
          var unused = meet(member);
        }
      }
      nodes.forEach(
          node ->
              node.hasLeft =
                  !members.contains(node.name()) && (node.hasLeft || before.contains(node.name())));
    }
  }

  /** If more than a minority lag, it is their links or ours that are full, and no move helps. */
  private void tick() {
    long minority = (nodes.stream().filter(node -> !node.hasLeft).count() - 1) / 2;
    if (countBad() > minority) {
      nodes.forEach(node -> node.health.shun(false));
    }
    for (Node node : nodes) {
      boolean lags = node.health.tick(node.downloads > 0, node.source.receivedBytes());
      if (lags && countBad() + (node.health.isGood() ? 1 : 0) <= minority) {
        node.health.shun(true);
        node.source.abort();
      }
    }
  }

  private long countBad() {
    return nodes.stream().filter(node -> !node.hasLeft && !node.health.isGood()).count();
  }

  /** Instances that ask the nodes in one order share a pack, even if the nodes' packs differ. */
  CompletableFuture<String> advice() {
    return CompletableFuture.supplyAsync(
        () -> nodes.stream().sorted(bestFirst()).map(Node::name).collect(Collectors.joining(",")),
        loop);
  }

  private Comparator<Node> bestFirst() {
    long bestMs =
        nodes.stream()
            .filter(node -> node.health.isGood())
            .mapToLong(node -> node.health.roundTripMs())
            .min()
            .orElse(0);
    return Comparator.comparing((Node node) -> !node.health.isGood())
        .thenComparing(node -> node.health.roundTripMs() > bestMs + NEAR_MS);
  }

  /** {@code name} is of the node that named the segment, as the instance spells it. */
  CompletableFuture<byte[]> download(byte[] nonce, String name) {
    return CompletableFuture.completedFuture(name)
        .thenComposeAsync(this::meet, loop)
        .thenComposeAsync(met -> firstOf(new ArrayList<>(nodes), nonce, find(name)), loop);
  }

  /** Takes on a member that has joined. An instance's word alone sends the relay nowhere. */
  private CompletableFuture<Boolean> meet(String name) {
    if (find(name) != null || !members.contains(name)) {
      return CompletableFuture.completedFuture(false);
    }
    Node joined = new Node(new Source(Address.parseOne(name), loop));
    nodes.add(joined);
    probeLater(joined);
    return probe(joined);
  }

  private @Nullable Node find(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findAny().orElse(null);
  }

  private CompletableFuture<byte[]> firstOf(List<Node> left, byte[] nonce, @Nullable Node named) {
    Node next =
        left.stream()
            .filter(node -> mayHave(node, named))
            .min(
                bestFirst()
                    .thenComparingInt(node -> node.downloads)
                    .thenComparing(node -> !node.equals(named)))
            .orElse(null);
    if (next == null) {
      return CompletableFuture.failedFuture(new IOException("no node gave the segment"));
    }
    left.remove(next);
    return ask(next, nonce, named).exceptionallyCompose(failure -> firstOf(left, nonce, named));
  }

  /** The named node has just answered the instance, whatever its last probe found. */
  private static boolean mayHave(Node node, @Nullable Node named) {
    return (named == null || node.equals(named))
        ? !node.health.isShunned()
        : node.health.isGood() && !named.unlike.contains(node);
  }

  private static CompletableFuture<byte[]> ask(Node node, byte[] nonce, @Nullable Node named) {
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
