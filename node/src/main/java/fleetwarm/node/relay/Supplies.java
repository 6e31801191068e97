package fleetwarm.node.relay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import fleetwarm.client.Address;
import fleetwarm.node.http.PeerNetwork;
import fleetwarm.protocol.Roster;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds and probes a relay's nodes: each host of the given names, and those whom the ready ones
 * call members. A node with an outdated list is not ready. One of another cluster costs only time,
 * as an instance checks each segment. Only the event loop may call it, but for {@link #start}.
 */
final class Supplies {
  private static final int PROBE_MS = 2_000;

  private final List<Address> given;
  private final EventLoop loop;
  private final Executor lookups;

  /** In an order of this relay's own, so that hosts spread over the nodes. */
  private final List<Supply> nodes = new ArrayList<>();

  private final Set<String> domains = new HashSet<>(Set.of(""));
  private Set<String> members = Set.of();

  Supplies(List<Address> given, EventLoop loop, Executor lookups) {
    this.given = given;
    this.loop = loop;
    this.lookups = lookups;
  }

  /** Completes once every node has answered twice, or failed. A cold JVM's first timing is void. */
  CompletableFuture<Void> start() {
    return allOf(given.stream().map(this::watch).toList());
  }

  List<Supply> all() {
    return nodes;
  }

  @Nullable Supply find(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findAny().orElse(null);
  }

  /** Takes on a member that has joined. An instance's word alone sends the relay nowhere. */
  CompletableFuture<Void> meet(String name) {
    return find(name) != null || !members.contains(name)
        ? allOf(List.of())
        : add(new Supply(new Source(Address.parseOne(name), loop), /* isGiven= */ false));
  }

  CompletableFuture<Void> meetAll() {
    return allOf(members.stream().map(this::meet).toList());
  }

  /** Keeps a node for each host that the name has. */
  private CompletableFuture<Void> watch(Address name) {
    return CompletableFuture.supplyAsync(() -> PeerNetwork.lookUp(name.host()), lookups)
        .thenComposeAsync(
            hosts -> {
              later(() -> watch(name));
              return takeHosts(name, hosts);
            },
            loop);
  }

  private CompletableFuture<Void> takeHosts(Address name, List<InetAddress> hosts) {
    // One host often has an address of each family.
    List<Address> literals =
        hosts.stream()
            .filter(host -> host.getClass() == hosts.get(0).getClass())
            .map(host -> Address.ofLiteral(host.getHostAddress(), name.port()))
            .distinct()
            .toList();
    List<Address> wanted = literals.size() > 1 ? literals : List.of(name);
    Predicate<Supply> isOfTheName = node -> node.isGiven && node.source.name.equals(name);
    List<CompletableFuture<Void>> probes = new ArrayList<>();
    if (!hosts.isEmpty() || nodes.stream().noneMatch(isOfTheName)) {
      forget(isOfTheName.and(node -> !wanted.contains(node.source.address)));
      for (Address host : wanted) {
        if (find(host.toString()) == null) {
          Supply node = new Supply(new Source(host, name, loop), /* isGiven= */ true);
          probes.add(add(node).thenCompose(cold -> probe(node)));
        }
      }
    }
    return allOf(probes);
  }

  private CompletableFuture<Void> add(Supply node) {
    nodes.add(ThreadLocalRandom.current().nextInt(nodes.size() + 1), node);
    return keepProbing(node);
  }

  private void forget(Predicate<Supply> isGone) {
    List<Supply> gone = nodes.stream().filter(isGone).toList();
    nodes.removeAll(gone);
    gone.forEach(node -> node.source.close());
  }

  private CompletableFuture<Void> keepProbing(Supply node) {
    return nodes.contains(node)
        ? probe(node).thenRun(() -> later(() -> keepProbing(node)))
        : allOf(List.of());
  }

  private void later(Supplier<CompletableFuture<Void>> step) {
    var unused =
        loop.schedule(
            () -> {
              var unusedStep = step.get();
            },
            PROBE_MS,
            MILLISECONDS);
  }

  private CompletableFuture<Void> probe(Supply node) {
    return CompletableFuture.runAsync(node.source::lookUp, lookups)
        .thenComposeAsync(found -> timeARequest(node), loop);
  }

  private CompletableFuture<Void> timeARequest(Supply node) {
    node.unlike.clear();
    long startNs = System.nanoTime();
    return node.source
        .get("/ready")
        // A proxy that passes only the cache's paths says 4xx.
        .handle((response, failure) -> failure == null && response.status() < 500)
        .thenAccept(
            isReady -> {
              if (isReady) {
                node.hasAnswered = true;
                node.health.answeredAProbeIn((System.nanoTime() - startNs) / 1_000_000);
              } else {
                node.health.failed();
                node.source.failed();
              }
              // A removed node is not ready, but knows its successors.
              if (isReady || !isAnyGood()) {
                var unused =
                    node.source.get(Roster.PATH).thenAccept(list -> noteMembers(node, list));
              }
            });
  }

  private void noteMembers(Supply asked, Source.Response list) {
    if (list.status() != 200) {
      return;
    }
    List<Address> named =
        new String(list.body(), UTF_8)
            .lines()
            .limit(Roster.MOST_MEMBERS)
            .map(Address::parseOne)
            .toList();
    if (asked.isGiven) {
      named.forEach(member -> domains.add(asked.source.name.domainAddedTo(member)));
    }
    asked.members =
        named.stream()
            .flatMap(member -> domains.stream().map(domain -> member.in(domain).toString()))
            .collect(Collectors.toSet());
    Set<String> before = members;
    members = new HashSet<>(asked.members);
    members.addAll(isAnyGood() ? Set.of() : before);
    nodes.stream()
        .filter(node -> node.health.isGood())
        .forEach(node -> members.addAll(node.members));
    forget(node -> !node.isGiven && !members.contains(node.name()));
    for (Supply node : nodes) {
      node.hasLeft =
          !members.contains(node.name()) && (node.hasLeft || before.contains(node.name()));
    }
    if (named.size()
        > Math.max(given.size(), nodes.stream().filter(node -> node.isGiven).count())) {
      var unused = meetAll();
    }
  }

  private boolean isAnyGood() {
    return nodes.stream().anyMatch(node -> node.health.isGood());
  }

  private static CompletableFuture<Void> allOf(List<CompletableFuture<Void>> steps) {
    return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new));
  }
}
