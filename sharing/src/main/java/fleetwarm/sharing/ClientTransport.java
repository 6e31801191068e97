package fleetwarm.sharing;

import fleetwarm.client.CacheClient;
import fleetwarm.client.CopyingReceiver;
import fleetwarm.client.Log;
import fleetwarm.client.Publication;
import fleetwarm.client.SignOfLife;
import fleetwarm.codec.Memory;
import fleetwarm.protocol.Received;
import fleetwarm.protocol.Run;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The real cache, through the client. It tells the user when the cache comes or goes. */
public final class ClientTransport implements Transport {
  private final Callable<CacheClient.Config> config;
  private final PrintStream log;
  private volatile boolean closed;
  private volatile boolean revoked;

  private volatile long formerId;
  private volatile boolean isHushed;
  private volatile boolean savesOnlyToExit;
  private volatile boolean expectsEntries = true;
  private volatile @Nullable Division division;
  private @Nullable CacheClient client;

  /** The client's thread calls {@code config}, which may read the key and hash the build. */
  public ClientTransport(Callable<CacheClient.Config> config, PrintStream log) {
    this.config = config;
    this.log = Log.over(log);
  }

  @Override
  public synchronized void start(Inbox inbox) {
    client = CacheClient.start(config, new Arrivals(inbox));
    if (savesOnlyToExit) {
      client.saveOnlyToExit();
    }
  }

  /** The client's thread can get here before {@link #start} has returned. */
  private synchronized CacheClient client() {
    return Objects.requireNonNull(client);
  }

  @Override
  public Parcel publish(Draft draft, long notBeforeNs) {
    return new Queued(
        client().publish(draft.routine(), draft.hotness(), new Content(draft), notBeforeNs));
  }

  @Override
  public void requestVariants(String routine) {
    client().requestVariants(routine);
  }

  @Override
  public void report(long variant, boolean useful) {
    client().report(variant, useful);
  }

  @Override
  public void relyOn(String routine, long variant) {
    client().relyOn(routine, variant);
  }

  @Override
  public void reportSeeded(double share) {
    client().reportSeeded(share);
  }

  @Override
  public void reportRun(Run.State state, String detail) {
    client().reportRun(state, detail);
  }

  @Override
  public boolean isVouchedFor() {
    return client().isVouchedFor();
  }

  @Override
  public boolean isRevoked() {
    return revoked;
  }

  /**
   * Takes over the id of this process's closed transport, and its news of a revocation. Call it
   * before {@link #start}.
   */
  public void succeed(ClientTransport earlier) {
    formerId = earlier.id();
    revoked = earlier.revoked;
  }

  private synchronized long id() {
    return client == null ? formerId : client.id();
  }

  @Override
  public void reportRevoked() {
    client().reportRevoked();
  }

  @Override
  public boolean startOverIfRetired() {
    return client().startOverIfRetired();
  }

  /** Tells {@code status} why this instance is not warm, or with "" that it is. */
  public void reportCold(String reason) {
    if (reason.isEmpty()) {
      client().reportWarm();
    } else {
      client().reportCold(reason);
    }
  }

  /** For a seeder, which is expected to find its build empty. */
  public void expectNoEntries() {
    expectsEntries = false;
  }

  /** See {@link CacheClient#saveOnlyToExit}. Call it before {@link #start}. */
  public void saveOnlyToExit() {
    savesOnlyToExit = true;
  }

  /** For one that closes while its process goes on: what it has left undone is no news. */
  public void hush() {
    isHushed = true;
  }

  /** Has a seeder's division hear of all entries. Call it before {@link #start}. */
  public void tell(Division listener) {
    division = listener;
  }

  @Override
  public void addStatistics(Map<String, Number> statistics) {
    client().counters().addTo(statistics);
    statistics.put("revoked", isRevoked() ? 1 : 0);
    statistics.put("entries_confirmed", client().confirmed());
  }

  @Override
  public String save(long timeoutMs) throws InterruptedException {
    return client().save(timeoutMs);
  }

  @Override
  public void close() {
    closed = true;
    client().close();
  }

  private record Content(Draft draft) implements Publication.Content {
    @Override
    public byte[] code() {
      return draft.payload();
    }

    @Override
    public List<List<byte[]>> parts() {
      return draft.parts();
    }

    @Override
    public int heldBytes() {
      return draft.code().heldBytes();
    }
  }

  private record Queued(Publication publication) implements Parcel {
    @Override
    public void sendAt(long notBeforeNs) {
      publication.sendAt(notBeforeNs);
    }

    @Override
    public void withdraw() {
      publication.withdraw();
    }

    @Override
    public boolean isPending() {
      return publication.state() == Publication.State.QUEUED;
    }

    @Override
    public boolean isSaved() {
      return publication.state() == Publication.State.SAVED;
    }
  }

  /** An idle feed is silent for many seconds. */
  private final class Ticker extends Thread {
    private static final int TICK_MS = 500;

    private final Inbox inbox;

    Ticker(Inbox inbox) {
      super("fleetwarm-ticker");
      setDaemon(true);
      this.inbox = inbox;
    }

    @Override
    public void run() {
      while (!closed) {
        try {
          // Thread.sleep would take heap, and so set off collections of one that is full.
          LockSupport.parkNanos(TICK_MS * 1_000_000L);
          var unused = interrupted();
          inbox.tick();
        } catch (OutOfMemoryError notForUs) {
          // That is the program's affair. The next tick does as well.
        }
      }
    }
  }

  private final class Arrivals implements CopyingReceiver {
    private final Inbox inbox;
    private boolean away;
    private boolean ticking;

    Arrivals(Inbox inbox) {
      this.inbox = inbox;
    }

    @Override
    public Memory memory() {
      return inbox.memory();
    }

    @Override
    public long budgetBytes() {
      return inbox.budgetBytes();
    }

    @Override
    public void received(List<Received> entries) {
      Division listener = division;
      for (int i = 0; listener != null && i < entries.size(); i++) {
        listener.saw(entries.get(i).routine(), entries.get(i).hotness());
      }
      inbox.deliver(ReceivedOffer.listOf(entries));
    }

    @Override
    public long formerId() {
      return formerId;
    }

    @Override
    public void left(String routine) {
      inbox.left(routine);
    }

    @Override
    public void booted() {
      Division listener = division;
      if (listener != null) {
        listener.packEnds();
      }
      inbox.packEnds();
    }

    @Override
    public void unseeded(String difference) {
      if (expectsEntries) {
        warn(
            "starting cold, as the cache has no code for this build: "
                + difference
                + ". It needs a seeder with the same --name, code, JDK and JVM options.");
      }
    }

    @Override
    public void crowd(int instances) {
      inbox.crowd(instances);
      if (!ticking) {
        new Ticker(inbox).start();
        ticking = true;
      }
    }

    @Override
    public void reachable(boolean reachable) {
      if (!reachable) {
        inbox.crowd(0);
        warn(SignOfLife.inWords(client().counters().problem()));
      } else if (away) {
        warn("the cache is back");
      }
      away = !reachable;
    }

    @Override
    public void revoked() {
      revoked = true;
      inbox.tick(); // First, as a stalled log takes a moment.
      warn(
          "the build's shared code is revoked, so all code is compiled here. To share again, deploy under a new --name.");
    }

    @Override
    public void unavailable(String why) {
      inbox.crowd(0);
      CopyingReceiver.super.unavailable(why);
    }

    @Override
    public void warn(String message) {
      if (!isHushed) {
        log.println("fleetwarm: " + message);
      }
    }
  }
}
