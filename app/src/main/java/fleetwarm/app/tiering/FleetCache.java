package fleetwarm.app.tiering;

import fleetwarm.claims.ClaimSource;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Counters;
import fleetwarm.client.Receiver;
import fleetwarm.codec.ByteReader;
import fleetwarm.protocol.Catalog;
import fleetwarm.protocol.Received;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * The real cache: connects tiering to the client, and tells the user when the cache comes or goes.
 */
final class FleetCache implements Cache, Receiver {
  /** Far more than can be compiled while a build is hashed. Later ones are not published. */
  private static final int MAX_EARLY_PUBLISHES = 1000;

  // How long an exit waits for a client that does not exist yet: without and with publishes for it.
  private static final long IDLE_EXIT_MS = 200;
  private static final long PUBLISHING_EXIT_MS = 1000;

  private static final Counters NO_CLIENT =
      new Counters(false, "", 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, false, false);

  private record Publish(String name, long hotness, byte[] payload, List<List<byte[]>> parts) {}

  private final Callable<CacheClient.Config> config;
  private final PrintStream log;
  private final Thread starter = new Starter();
  private final IdentityHashMap<Catalog, ClaimSource> sources = new IdentityHashMap<>();
  private @Nullable Tiering tiering;
  private boolean away;
  private boolean booted;

  // Guarded by this.
  private final List<Publish> early = new ArrayList<>();
  private @Nullable CacheClient client;

  /** Calls {@code config}, which reads the key and hashes the build, off the guest thread. */
  FleetCache(Callable<CacheClient.Config> config, PrintStream log) {
    this.config = config;
    this.log = log;
  }

  @Override
  public void start(Tiering receiver) {
    tiering = receiver;
    receiver.crowd.setSize(0);
    starter.start();
  }

  private void startClient(CacheClient.Config settings) {
    CacheClient started;
    synchronized (this) {
      started = CacheClient.start(settings, this);
      client = started;
    }
    for (Publish publish : early) { // Nothing joins the list once there is a client.
      started.publish(publish.name(), publish.hotness(), publish.payload(), publish.parts());
    }
    synchronized (this) {
      early.clear();
    }
  }

  private synchronized @Nullable CacheClient client() {
    return client;
  }

  private Counters counters() {
    CacheClient started = client();
    return started == null ? NO_CLIENT : started.counters();
  }

  @Override
  public void publish(String name, long hotness, byte[] payload, List<List<byte[]>> parts) {
    CacheClient started;
    synchronized (this) {
      started = client;
      if (started == null && early.size() < MAX_EARLY_PUBLISHES) {
        early.add(new Publish(name, hotness, payload, parts));
      }
    }
    if (started != null) {
      started.publish(name, hotness, payload, parts);
    }
  }

  @Override
  public boolean isSaving() {
    return counters().queued() > 0;
  }

  @Override
  public void requestVariants(String name) {
    CacheClient started = client();
    if (started != null) {
      started.requestVariants(name);
    }
  }

  @Override
  public void received(List<Received> entries) {
    List<Offer> offers = new ArrayList<>(entries.size());
    for (Received entry : entries) {
      ClaimSource source = sources.get(entry.catalog());
      if (source == null) {
        source = new Source(entry.catalog());
        sources.put(entry.catalog(), source);
      }
      offers.add(new ReceivedOffer(entry, source));
    }
    Objects.requireNonNull(tiering).offer(offers);
  }

  @Override
  public void booted() {
    booted = true;
  }

  @Override
  public void reachable(boolean reachable) {
    if (!reachable) {
      Objects.requireNonNull(tiering).crowd.loseCache();
      log.println(
          "fleetwarm: the cache is away, so code is compiled here for now: "
              + counters().problem());
    } else if (away) {
      log.println("fleetwarm: the cache is back");
    }
    away = !reachable;
  }

  @Override
  public void crowd(int instances) {
    Objects.requireNonNull(tiering).crowd.setSize(instances);
  }

  @Override
  public void addStatistics(Map<String, Number> statistics) {
    counters().addTo(statistics);
  }

  @Override
  public void close() {
    try {
      starter.join(hasEarlyPublishes() ? PUBLISHING_EXIT_MS : IDLE_EXIT_MS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    CacheClient started = client();
    if (started != null) {
      started.close();
    }
  }

  private synchronized boolean hasEarlyPublishes() {
    return !early.isEmpty();
  }

  private final class Starter extends Thread {
    Starter() {
      super("fleetwarm-fingerprint");
      setDaemon(true);
    }

    @Override
    public void run() {
      try {
        startClient(config.call());
      } catch (Exception e) {
        log.println("fleetwarm: running without the cache: " + e.getMessage());
      }
    }
  }

  private record Source(Catalog catalog) implements ClaimSource {
    @Override
    public int[] part(int index) {
      return catalog.part(index);
    }

    @Override
    public ByteReader claim(int index) {
      return catalog.claim(index);
    }
  }

  private final class ReceivedOffer implements Offer {
    private final Received entry;
    private final ClaimSource source;
    private final boolean fromPack = !booted;

    ReceivedOffer(Received entry, ClaimSource source) {
      this.entry = entry;
      this.source = source;
    }

    @Override
    public String name() {
      return entry.routine();
    }

    @Override
    public ByteReader payload() {
      return entry.code();
    }

    @Override
    public ClaimSource claims() {
      return source;
    }

    @Override
    public int[] parts() {
      return entry.parts();
    }

    @Override
    public boolean isFromPack() {
      return fromPack;
    }

    @Override
    public void report(boolean useful) {
      Objects.requireNonNull(client()).report(entry, useful);
    }
  }
}
