package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.SealException;
import fleetwarm.protocol.Sealer;
import fleetwarm.protocol.Traits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the profiles that a service's last seeder has left, and saves this seeder's for the next.
 * Both are hints, so it gives up after a few tries. Its thread exists while there is work. Any
 * thread may call it, and nothing waits.
 *
 * <p>Counts tell more than code does, so they are stored sealed with the key that publishes.
 */
public final class ProfileStore implements Runnable, AutoCloseable {
  /**
   * What a seeder has left.
   *
   * @param isOfOtherTraffic whether they are another cohort's, or this very build's, whose code
   *     must have been found lacking if it is seeded again
   */
  public record Profiles(Chunk chunk, boolean isOfOtherTraffic) {}

  /** The seal takes some of a chunk. */
  public static final int MOST_BYTES = Limits.CHUNK_BYTES - 64;

  private static final int TRIES = 8;
  private static final byte[] CONTEXT = "profiles".getBytes(StandardCharsets.UTF_8);

  private final Callable<CacheClient.Config> source;
  private @Nullable Network network;
  private @Nullable Profiles inherited;
  private @Nullable Chunk unsaved;
  private boolean wantsProfiles;
  private boolean hasThread;
  private boolean closed;

  /** Its thread calls {@code config}. */
  public ProfileStore(Callable<CacheClient.Config> config) {
    source = config;
  }

  /** Starts the fetch for {@link #take}. */
  public synchronized void ask() {
    wantsProfiles = true;
    startThread();
  }

  /** Gives the profiles once, if they have come. */
  public synchronized @Nullable Profiles take() {
    Profiles taken = inherited;
    inherited = null;
    return taken;
  }

  /** Saves at most {@link #MOST_BYTES} with this build, in place of any that are not saved yet. */
  public synchronized void leave(byte[] profiles) {
    wantsProfiles = false;
    unsaved = Chunk.of(profiles);
    startThread();
  }

  public synchronized boolean isBusy() {
    return hasThread;
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (network != null) {
      network.close();
    }
  }

  private void startThread() {
    try {
      if (!hasThread && !closed) {
        Threads.start("profiles", this);
        hasThread = true;
      }
    } catch (OutOfMemoryError noThread) {
      unsaved = null;
    }
  }

  @Override
  public void run() {
    Chunk tried;
    do {
      tried = unsaved();
      try {
        visit(source.call(), tried);
      } catch (Exception | OutOfMemoryError e) {
        // The cache's client has the same trouble with the key or the heap, and says so.
      }
    } while (hasMoreAfter(tried));
  }

  private synchronized @Nullable Chunk unsaved() {
    return unsaved;
  }

  @SuppressWarnings("ReferenceEquality")
  private synchronized boolean hasMoreAfter(@Nullable Chunk tried) {
    unsaved = unsaved == tried || closed ? null : unsaved;
    hasThread = unsaved != null;
    return hasThread;
  }

  private void visit(CacheClient.Config config, @Nullable Chunk profiles)
      throws InterruptedException {
    Network opened = new Network(config, new Resolver(), new Meters());
    try {
      Fetcher fetcher = new Fetcher(Links.shuffled(opened), 0);
      MajoritySender sender = new MajoritySender(config, opened, new Unheard());
      Parcel parcel =
          profiles == null
              ? null
              : parcelOf(Chunk.of(opened.sealer().seal(0, CONTEXT, profiles.bytes())), config);
      Backoff backoff = new Backoff();
      for (int tries = 0; tries < TRIES && isOpenWith(opened); tries++) {
        if (parcel == null
            ? fetch(config, fetcher, opened.sealer())
            : sender.deliver(parcel) != MajoritySender.Outcome.FAILED) {
          return;
        }
        Threads.sleep(sender.pauseMs(backoff));
      }
    } finally {
      opened.close();
    }
  }

  private synchronized boolean isOpenWith(Network opened) {
    network = opened;
    return !closed;
  }

  /** Tells whether a node has answered. */
  private boolean fetch(CacheClient.Config config, Fetcher fetcher, Sealer sealer)
      throws InterruptedException {
    String program = String.valueOf(config.traits().get(Traits.MAIN_CLASS));
    Request request =
        new Request.Inherit(config.fingerprint(), config.cohort(), program, config.name());
    try {
      Answer.Found found = fetcher.fetch(request, Answer.Found.class, Clock.after(Patience.MAX_MS));
      if (found.entries().size() == 1 && found.chunks().size() == 1) {
        byte[] profiles = sealer.open(CONTEXT, found.chunks().get(0).bytes());
        keep(found.entries().get(0).label(), Chunk.of(profiles), config);
      }
      return true;
    } catch (SealException ofAKeyThatIsGone) {
      return true;
    } catch (IOException | MalformedException nobodyAnswered) {
      return false;
    }
  }

  private synchronized void keep(Label label, Chunk chunk, CacheClient.Config config) {
    if (wantsProfiles) {
      boolean isOwn = label.fingerprint().equals(config.fingerprint());
      inherited = new Profiles(chunk, isOwn || !label.cohort().equals(config.cohort()));
    }
  }

  /** The cache's client gives the same warnings. */
  private static final class Unheard implements Consumer<String> {
    @Override
    public void accept(String warning) {}
  }

  private static Parcel parcelOf(Chunk profiles, CacheClient.Config config) {
    String routine = Note.Kind.PROFILES.routine();
    long nowMs = System.currentTimeMillis();
    Label label = new Label(config.fingerprint(), routine, config.cohort(), nowMs, 0);
    Parcel parcel = new Parcel();
    parcel.add(Entry.of(label, profiles.hash(), List.of()), List.of(profiles));
    return parcel;
  }
}
