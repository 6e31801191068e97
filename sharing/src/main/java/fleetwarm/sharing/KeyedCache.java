package fleetwarm.sharing;

import fleetwarm.claims.ClaimSet;
import fleetwarm.claims.ClaimTree;
import fleetwarm.claims.Ledger;
import fleetwarm.client.CacheClient;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Hash;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * "Get, or compile and publish", for code that depends on nothing but its key and the build's
 * fingerprint, such as the classes of a query. Any thread may call it. It keeps each value for its
 * own life, unless that came from the cache and the build is revoked. So call {@link #get} for each
 * use, and keep no value elsewhere.
 */
public final class KeyedCache<V> implements AutoCloseable {
  /** From the start, a miss waits so long at most for the boot pack. The promise is 200 ms. */
  private static final long PACK_WAIT_NS = 180_000_000;

  private static final long RECHECK_NS = 1_000_000;

  /** Keys may take half as much again as the budget, which makes an eighth of the heap in all. */
  private static final int HEAP_SHARES = 12;

  /** A key that is longer, or not plain ASCII, is named by its hash. */
  private static final int NAME_CHARS = 200;

  /** Compiles what a key stands for. */
  public interface Compiler<E extends Exception> {
    byte[] compile() throws E;
  }

  private final Function<byte[], V> load;
  private final Map<String, Item> items = new ConcurrentHashMap<>();
  private final long startNs = System.nanoTime();

  /** Whoever holds this is the machine's one thread. */
  private final ReentrantLock machine = new ReentrantLock();

  private final Sharing<Object> sharing;

  /** How often the cache's values have been dropped. The machine's lock guards it. */
  private int drops;

  private volatile boolean closed;

  /**
   * Starts to fetch, and returns at once.
   *
   * @param load makes a value of compiled bytes; if it throws for bytes from the cache, the key is
   *     compiled here
   */
  public KeyedCache(CacheClient.Config config, Function<byte[], V> load) {
    this(new ClientTransport(() -> config, System.err), load);
  }

  /** The same over any transport, such as a {@link MemoryCache}'s. */
  public KeyedCache(Transport transport, Function<byte[], V> load) {
    this.load = load;
    Ledger<Object> ledger =
        new Ledger<>(
            new Object(),
            in -> {
              throw new MalformedException("keyed code makes no claims");
            });
    machine.lock();
    try {
      long budget = Runtime.getRuntime().maxMemory() / HEAP_SHARES;
      Sharing.Wiring wiring = new Sharing.Wiring(transport, this::wake, budget, new Random());
      sharing = Sharing.start(ledger, new Revoker(), wiring, startNs);
    } finally {
      machine.unlock();
    }
  }

  /**
   * Returns a key's value: from memory, from the cache, or compiled on this thread and then
   * published. Threads that ask for one key together share one compile. If that throws, nothing is
   * kept.
   */
  public <E extends Exception> V get(String key, Compiler<E> compiler) throws E {
    while (true) {
      Item item = items.computeIfAbsent(key, Item::new);
      V value = item.current();
      if (value != null) {
        return value;
      }
      boolean outermost = !Thread.holdsLock(item);
      synchronized (item) {
        if (items.get(key) == item) { // Or else the compile that this thread waited for has thrown.
          try {
            return item.make(compiler);
          } finally {
            if (outermost && item.wanted == null) {
              items.remove(key);
            }
          }
        }
      }
    }
  }

  /** Such as {@code installed_from_cache} and {@code published_saved}. */
  public Map<String, Number> statistics() {
    wake();
    Map<String, Number> statistics = new LinkedHashMap<>();
    sharing.addStatistics(statistics);
    return statistics;
  }

  /**
   * Waits until a majority has every value that was compiled or fetched here. Returns why it has
   * not, or "".
   */
  public String save(long timeoutMs) throws InterruptedException {
    return sharing.save(timeoutMs);
  }

  /**
   * Saves what it can, within the client's deadlines. No revocation would be heard from now on, so
   * the cache's values go.
   */
  @Override
  public void close() {
    closed = true;
    sharing.close();
  }

  /** If the machine is busy, the news waits for the next miss or the feed's next answer. */
  private void wake() {
    if (!machine.isHeldByCurrentThread() && machine.tryLock()) {
      try {
        drain();
      } finally {
        machine.unlock();
      }
    }
  }

  private void drain() {
    for (boolean more = true; more; ) {
      more = sharing.work(System.nanoTime());
    }
  }

  private <T> T onMachine(Function<Sharing<Object>, T> step) {
    machine.lock();
    try {
      drain();
      return step.apply(sharing);
    } finally {
      machine.unlock();
    }
  }

  private final class Revoker implements Observer<Object> {
    @Override
    public void revoked(Sharing<Object> locked) {
      drops++;
      for (Item item : items.values()) {
        if (item.isFromCache) {
          item.isFromCache = false;
          item.value = null;
          locked.reportSeeded(0);
        }
      }
      locked.dropRevokedCode();
    }
  }

  private record Bytes(byte[] encode) implements Compiled<Object> {
    @Override
    public ClaimSet<Object> claims() {
      return new ClaimTree<>().seal();
    }

    @Override
    public int heldBytes() {
      return encode.length;
    }
  }

  private final class Item implements Installer<Object> {
    private final String name;
    private @Nullable Slot<Object> wanted;

    /** What the gate has let in, until it is loaded. */
    private volatile byte @Nullable [] bytes;

    private volatile @Nullable V value;

    /** Of the value. */
    private volatile boolean isFromCache;

    Item(String key) {
      boolean plain = key.length() <= NAME_CHARS && key.chars().allMatch(c -> c >= ' ' && c <= '~');
      name = plain ? "=" + key : "#" + Hash.of(charsOf(key));
    }

    @Nullable V current() {
      return closed && isFromCache ? null : value;
    }

    /** The caller holds its lock. */
    <E extends Exception> V make(Compiler<E> compiler) throws E {
      V made = current();
      if (made != null) {
        return made;
      }
      // A name is numbered for good, so a key that the cache lacks is wanted only once it compiles.
      if (!closed && isCached()) {
        int dropsBefore = onMachine(locked -> drops);
        V loaded = loadCached(onMachine(locked -> slot()));
        if (loaded != null && onMachine(locked -> keepCached(loaded, dropsBefore))) {
          return loaded;
        }
      }
      byte[] compiled = compiler.compile().clone();
      made = load.apply(compiled.clone());
      onMachine(locked -> submit(slot(), compiled));
      bytes = null;
      value = made;
      isFromCache = false;
      return made;
    }

    /** Returns false if the build was revoked while the value was being loaded. */
    private boolean keepCached(V loaded, int dropsBefore) {
      isFromCache = drops == dropsBefore;
      if (isFromCache) {
        bytes = null;
        value = loaded;
        sharing.reportSeeded(1); // It runs shared code, and shares what it compiles.
      }
      return isFromCache;
    }

    /** Tells whether the cache has named the key, and waits for that while the pack may come. */
    private boolean isCached() {
      awaitPack(locked -> locked.find(name) >= 0);
      return onMachine(locked -> locked.find(name) >= 0);
    }

    private void awaitPack(Predicate<Sharing<Object>> enough) {
      while (System.nanoTime() - startNs < PACK_WAIT_NS
          && onMachine(locked -> !enough.test(locked) && locked.awaitsPack())) {
        LockSupport.parkNanos(RECHECK_NS);
      }
    }

    private Slot<Object> slot() {
      Slot<Object> slot = wanted;
      if (slot == null) {
        slot = sharing.want(name, this);
        wanted = slot;
        slot.fill();
      }
      return slot;
    }

    private @Nullable V loadCached(Slot<Object> slot) {
      awaitPack(locked -> slot.fill());
      onMachine(locked -> slot.fill());
      for (byte[] cached = bytes; cached != null; cached = bytes) {
        try {
          return load.apply(cached);
        } catch (VirtualMachineError exhausted) {
          return null; // The bytes may be good, so the cache hears nothing against them.
        } catch (Throwable unusable) {
          onMachine(locked -> reject(slot));
        }
      }
      return null;
    }

    private boolean reject(Slot<Object> slot) {
      slot.lose(Slot.Loss.WRONG_GUESS);
      return slot.fill();
    }

    private Turn submit(Slot<Object> slot, byte[] compiled) {
      long nowNs = System.nanoTime();
      Turn turn = slot.turnWhenHot(nowNs);
      slot.submit(new Bytes(compiled), turn, /* hotness= */ 1, nowNs);
      return turn;
    }

    @Override
    public Outcome install(Candidate<Object> candidate) {
      if (candidate.isFromCache()) {
        ByteReader code = candidate.code();
        bytes = code.raw(code.remaining());
      }
      return Outcome.INSTALLED;
    }

    @Override
    public void discard() {
      bytes = null;
    }
  }

  /** UTF-8 would give all unpaired surrogates the same bytes. */
  private static byte[] charsOf(String key) {
    ByteBuffer chars = ByteBuffer.allocate(Character.BYTES * key.length());
    chars.asCharBuffer().put(key);
    return chars.array();
  }
}
