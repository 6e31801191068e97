package fleetwarm.node.http;

import fleetwarm.protocol.Answer.Reason;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Request;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's figures as Prometheus text. They need no key, so they name no build and no routine. */
final class Metrics {
  private static final String PREFIX = "fleetwarm_node_";
  private static final double[] BUCKET_SECONDS = {0.001, 0.005, 0.025, 0.1, 0.25, 0.5, 1, 2};

  /** Times one request. */
  interface Timer {
    /** Takes the reason if the request was refused. */
    void stop(@Nullable Reason refusal);
  }

  /** The figures of one kind of request. */
  private static final class Kind {
    final LongAdder[] buckets = adders(BUCKET_SECONDS.length + 1);
    final LongAdder[] refusals = adders(Reason.values().length);
    final LongAdder totalNs = new LongAdder();

    static LongAdder[] adders(int count) {
      return Stream.generate(LongAdder::new).limit(count).toArray(LongAdder[]::new);
    }

    void record(long ns, @Nullable Reason refusal) {
      int bucket = 0;
      while (bucket < BUCKET_SECONDS.length && ns / 1e9 > BUCKET_SECONDS[bucket]) {
        bucket++;
      }
      buckets[bucket].increment();
      totalNs.add(ns);
      if (refusal != null) {
        refusals[refusal.ordinal()].increment();
      }
    }
  }

  final LongAdder badRequests = new LongAdder();
  final LongAdder followBytes = new LongAdder();
  final AtomicInteger connections = new AtomicInteger();

  private final Map<String, Kind> kinds = new ConcurrentSkipListMap<>();

  Timer start(Request request) {
    boolean isBoot =
        request instanceof Request.Follow follow && follow.cursor().position().length == 0;
    String name = isBoot ? "Boot" : request.getClass().getSimpleName();
    Kind kind = kinds.computeIfAbsent(name, key -> new Kind());
    long startNs = System.nanoTime();
    return refusal -> kind.record(System.nanoTime() - startNs, refusal);
  }

  String text(NodeStatus status, long packBytes) {
    Text out = new Text();
    out.gauge("ready", "1 once the node has caught up.", status.ready() ? 1 : 0);
    out.gauge(
        "builds",
        "Builds that have entries.",
        status.builds().stream().filter(build -> build.entries() > 0).count());
    out.gauge(
        "entries", "Entries stored.", status.builds().stream().mapToLong(b -> b.entries()).sum());
    out.gauge("stored_bytes", "Entries and chunks, as the quota counts them.", status.diskBytes());
    out.gauge("pack_memory_bytes", "Estimated heap held by packs and feeds.", packBytes);
    out.gauge("followers", "Polls of the feed being held.", status.followers());
    out.gauge("connections", "Open connections.", connections.get());
    out.counter("follow_bytes_total", "Bytes of packs and feeds sent.", followBytes.sum());
    out.counter(
        "bad_requests_total", "Unsealed, malformed or oversized requests.", badRequests.sum());
    out.family("peer_reachable", "gauge", "1 if the peer answered the last call.");
    perPeer(out, status, peer -> peer.reachable() ? 1 : 0);
    out.family("peer_lag_seconds", "gauge", "Since this node had all that the peer had.");
    perPeer(out, status, peer -> peer.lagMs() < 0 ? Double.NaN : peer.lagMs() / 1e3);
    out.family("request_seconds", "histogram", "Time to answer a client, sending aside.");
    kinds.forEach((name, kind) -> histogram(out, label("request", snake(name)), kind));
    out.family("refusals_total", "counter", "Requests of clients that were refused.");
    kinds.forEach((name, kind) -> refusals(out, label("request", snake(name)), kind));
    return out.toString();
  }

  private static void perPeer(
      Text out, NodeStatus status, ToDoubleFunction<NodeStatus.Peer> value) {
    status
        .peers()
        .forEach(peer -> out.sample("", label("peer", peer.name()), value.applyAsDouble(peer)));
  }

  private static void histogram(Text out, String labels, Kind kind) {
    long count = 0;
    for (int i = 0; i < kind.buckets.length; i++) {
      count += kind.buckets[i].sum();
      String bound = i < BUCKET_SECONDS.length ? String.valueOf(BUCKET_SECONDS[i]) : "+Inf";
      out.sample("_bucket", labels + "," + label("le", bound), count);
    }
    out.sample("_sum", labels, kind.totalNs.sum() / 1e9);
    out.sample("_count", labels, count);
  }

  private static void refusals(Text out, String labels, Kind kind) {
    for (Reason reason : Reason.values()) {
      String why = label("reason", reason.name().toLowerCase(Locale.ROOT));
      out.sample("", labels + "," + why, kind.refusals[reason.ordinal()].sum());
    }
  }

  private static String snake(String name) {
    return name.replaceAll("(?<=.)(?=[A-Z])", "_").toLowerCase(Locale.ROOT);
  }

  private static String label(String name, String value) {
    return name + "=\"" + value.replace("\\", "\\\\").replace("\"", "\\\"") + "\"";
  }

  /** Families of samples, one after another. */
  private static final class Text {
    private final StringBuilder lines = new StringBuilder();
    private String family = "";

    void gauge(String name, String help, long value) {
      family(name, "gauge", help);
      sample("", "", value);
    }

    void counter(String name, String help, long value) {
      family(name, "counter", help);
      sample("", "", value);
    }

    void family(String name, String type, String help) {
      family = PREFIX + name;
      lines.append("# HELP %s %s\n# TYPE %1$s %s\n".formatted(family, help, type));
    }

    void sample(String suffix, String labels, Number value) {
      lines.append(family).append(suffix).append(labels.isEmpty() ? "" : "{" + labels + "}");
      lines.append(' ').append(value).append('\n');
    }

    @Override
    public String toString() {
      return lines.toString();
    }
  }
}
