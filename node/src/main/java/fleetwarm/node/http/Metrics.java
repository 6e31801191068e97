package fleetwarm.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.node.serve.AutoSeeding;
import fleetwarm.node.serve.Cohorts;
import fleetwarm.node.serve.Fullness;
import fleetwarm.node.serve.Gauges;
import fleetwarm.node.serve.Steps;
import fleetwarm.protocol.Answer.Reason;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Request;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's figures for Prometheus. They need no key, so they name no routine. */
final class Metrics {
  private static final String PREFIX = "fleetwarm_node_";

  /** Times one request. */
  interface Timer {
    /** Takes the reason if the request was refused. */
    void stop(@Nullable Reason refusal);
  }

  /** The figures of one kind of request. Each reason has its count from the start. */
  private record Kind(DistributionDataPoint seconds, List<CounterDataPoint> refusals) {}

  private final PrometheusRegistry registry = new PrometheusRegistry();

  final Counter badRequests =
      counter("bad_requests_total", "Unsealed, malformed or oversized requests.");
  final Counter followBytes = counter("follow_bytes_total", "Bytes of packs and feeds sent.");
  final AtomicInteger connections = new AtomicInteger();

  private final Counter refusals =
      counter("refusals_total", "Requests of clients that were refused.", "request", "reason");
  private final Histogram seconds =
      Histogram.builder()
          .name(PREFIX + "request_seconds")
          .help("Time to answer a client, sending aside.")
          .labelNames("request")
          .classicOnly()
          .classicUpperBounds(0.001, 0.005, 0.025, 0.1, 0.25, 0.5, 1, 2)
          .withoutExemplars()
          .register(registry);
  private final Map<String, Kind> kinds = new ConcurrentHashMap<>();
  private final Map<String, Gauge> gauges = new HashMap<>();
  private final SavingsGauges savings = new SavingsGauges(this::gauge);
  private final long startNs = System.nanoTime();

  final PlainStarts plainStarts =
      new PlainStarts(
          counter("plain_starts_total", "Starts that ran as plain java.", "service", "cause"),
          gauge(
              "plain_start_timestamp_seconds", "When the last of those was.", "service", "cause"));

  Metrics(Steps steps) {
    registry.register(steps.seconds);
  }

  private Counter counter(String name, String help, String... labels) {
    Counter.Builder builder = Counter.builder().name(PREFIX + name).help(help);
    return builder.labelNames(labels).withoutExemplars().register(registry);
  }

  Timer start(Request request) {
    boolean isBoot =
        request instanceof Request.Follow follow && follow.cursor().position().length == 0;
    Kind kind =
        kinds.computeIfAbsent(isBoot ? "Boot" : request.getClass().getSimpleName(), this::newKind);
    long beganNs = System.nanoTime();
    return refusal -> {
      kind.seconds().observe(secondsSince(beganNs));
      if (refusal != null) {
        kind.refusals().get(refusal.ordinal()).inc();
      }
    };
  }

  private Kind newKind(String className) {
    String request = className.replaceAll("(?<=.)(?=[A-Z])", "_").toLowerCase(Locale.ROOT);
    return new Kind(
        seconds.labelValues(request),
        Stream.of(Reason.values())
            .map(reason -> refusals.labelValues(request, reason.name().toLowerCase(Locale.ROOT)))
            .toList());
  }

  synchronized String text(NodeStatus status, Gauges now) {
    setStatus(status, now);
    setPeers(status.peers());
    setRoom(now);
    setNotes(status.builds());
    setServices(now.serviceBytes());
    savings.set(now.savings(), status.builds());
    plainStarts.know(status.builds().stream().map(Gauges::serviceOf).collect(Collectors.toSet()));
    FleetGauge.set(
        gauge(
            "instances",
            "Instances that follow at this node: warm, or why not.",
            "service",
            "state"),
        now,
        status.builds());
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(out, registry.scrape());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return out.toString(UTF_8);
  }

  private void setStatus(NodeStatus status, Gauges now) {
    gauge("ready", "1 once the node has caught up, unless it turns instances away.")
        .set(status.takesInstances() ? 1 : 0);
    gauge("members", "The cluster's members, as this node knows them.")
        .set(status.member().clusterSize());
    gauge("builds", "Builds that have entries.").set((double) now.builds());
    gauge("entries", "Entries stored.").set((double) now.entries());
    gauge("stored_bytes", "Entries and chunks, as the quota counts them.")
        .set((double) status.diskBytes());
    gauge("followers", "Polls of the feed being held.").set(status.followers());
    gauge("connections", "Open connections.").set(connections.get());
  }

  private void setNotes(List<NodeStatus.Build> builds) {
    Gauge seeded =
        gauge(
            "build_seeded_ratio",
            "1 once a seeder of a named build has finished.",
            "build",
            "name");
    Gauge open =
        gauge(
            "build_seeding_entries",
            "Entries so far, until a build's chosen seeders are done.",
            "build",
            "name",
            "stage");
    seeded.clear();
    open.clear();
    for (NodeStatus.Build build : builds) {
      String digits = build.fingerprint().toString().substring(0, 16);
      Cohorts cohorts = new Cohorts(build.notes());
      AutoSeeding stage = cohorts.stageOf(cohorts.tags());
      for (String name : build.notes().names()) {
        double share =
            cohorts.haveFinished(cohorts.tags())
                ? 1
                : build.notes().seededPercent(name) % 100 / 100.0;
        seeded.labelValues(digits, name).set(build.notes().revoked() ? 0 : share);
      }
      if (stage.isOpen() && cohorts.hasChosenSeeders()) {
        open.labelValues(digits, build.notes().name(), stage.label()).set((double) build.entries());
      }
    }
    gauge("minority_seen_timestamp_seconds", "When an instance last named too few nodes, or 0.")
        .set(
            builds.stream()
                .mapToDouble(build -> (double) build.notes().minorityAtS())
                .max()
                .orElse(0));
  }

  private void setServices(Map<String, Long> serviceBytes) {
    Gauge stored = gauge("service_stored_bytes", "A service's part of stored_bytes.", "service");
    stored.clear();
    serviceBytes.forEach((service, bytes) -> stored.labelValues(service).set((double) bytes));
  }

  /** A peer never seen is as far behind as the process is old, so an alert on its lag fires. */
  private void setPeers(List<NodeStatus.Peer> peers) {
    Gauge reachable = gauge("peer_reachable", "1 if the peer answered the last call.", "peer");
    Gauge lag =
        gauge("peer_lag_seconds", "Since this node had all that the peer had, or started.", "peer");
    reachable.clear();
    lag.clear();
    for (NodeStatus.Peer peer : peers) {
      reachable.labelValues(peer.name()).set(peer.reachable() ? 1 : 0);
      lag.labelValues(peer.name())
          .set(peer.lagMs() < 0 ? secondsSince(startNs) : peer.lagMs() / 1e3);
    }
  }

  private void setRoom(Gauges now) {
    gauge("pack_memory_bytes", "Estimated heap held for packs and feeds.")
        .set((double) now.packHeapBytes());
    gauge(
            "publish_pace_bytes",
            "Bytes of publishes let in each second; it falls while feeds are late.")
        .set((double) now.publishBytesPerSecond());
    gauge("pack_file_bytes", "Packs and feeds on disk.").set((double) now.packFileBytes());
    gauge("free_bytes", "Room on the data folder's file system.").set((double) now.freeBytes());
    gauge("disk_quota_bytes", "The limit on stored_bytes.").set((double) now.diskQuotaBytes());
    Fullness fullness = now.fullness();
    Gauge full = gauge("full", "1 if the node or its packs lack room; the builds that do.", "what");
    full.labelValues("node").set(fullness.node() == null ? 0 : 1);
    full.labelValues("builds").set(fullness.builds().size());
    full.labelValues("packs").set(fullness.packs() ? 1 : 0);
  }

  private Gauge gauge(String name, String help, String... labels) {
    return gauges.computeIfAbsent(
        PREFIX + name,
        whole -> Gauge.builder().name(whole).help(help).labelNames(labels).register(registry));
  }

  private static double secondsSince(long ns) {
    return (System.nanoTime() - ns) / 1e9;
  }
}
