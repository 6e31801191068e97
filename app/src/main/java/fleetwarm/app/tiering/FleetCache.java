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
import org.jspecify.annotations.Nullable;

/**
 * The real cache: connects tiering to the client, and tells the user when the cache comes or goes.
 */
final class FleetCache implements Cache, Receiver {
  private final CacheClient.Config config;
  private final PrintStream log;
  private final IdentityHashMap<Catalog, ClaimSource> sources = new IdentityHashMap<>();
  private @Nullable CacheClient client;
  private @Nullable Tiering tiering;
  private boolean away;

  FleetCache(CacheClient.Config config, PrintStream log) {
    this.config = config;
    this.log = log;
  }

  @Override
  public synchronized void start(Tiering receiver) {
    tiering = receiver;
    client = CacheClient.start(config, this);
  }

  private synchronized CacheClient client() {
    return Objects.requireNonNull(client);
  }

  @Override
  public void publish(String name, long hotness, byte[] payload, List<List<byte[]>> parts) {
    client().publish(name, hotness, payload, parts);
  }

  @Override
  public void requestVariants(String name) {
    client().requestVariants(name);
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
  public void reachable(boolean reachable) {
    if (!reachable) {
      log.println(
          "fleetwarm: the cache is away, so code is compiled here for now: "
              + client().counters().problem());
    } else if (away) {
      log.println("fleetwarm: the cache is back");
    }
    away = !reachable;
  }

  @Override
  public void addStatistics(Map<String, Number> statistics) {
    Counters counters = client().counters();
    statistics.put("published_saved", counters.saved());
    statistics.put("published_refused", counters.refused());
    statistics.put("publishes_queued", counters.queued());
    statistics.put("publish_ms", counters.publishNs() / 1e6);
    statistics.put("cache_reachable", counters.reachable() ? 1 : 0);
    statistics.put("cache_answers_refused", counters.malformed());
    statistics.put("bytes_received", counters.packBytes() + counters.feedBytes());
    statistics.put("pack_bytes", counters.packBytes());
    statistics.put("pack_fetch_ms", counters.bootNs() / 1e6);
  }

  @Override
  public void close() {
    client().close();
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
    public void report(boolean useful) {
      client().report(entry, useful);
    }
  }
}
