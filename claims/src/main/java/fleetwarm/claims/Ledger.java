package fleetwarm.claims;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The gate that local and received code both pass: it checks claims against the world, and watches
 * them in the same step. Each distinct claim of a table is decoded, checked and watched once, and
 * the verdict on a part serves every ticket that holds it.
 *
 * <p>Only the guest thread may use a ledger, its tickets and the facts that it watches.
 */
public final class Ledger<W> {
  /** A source of claims that a ledger has opened. */
  public static final class Table {
    private final Ledger<?> ledger;
    private final int number;

    private Table(Ledger<?> ledger, int number) {
      this.ledger = ledger;
      this.number = number;
    }
  }

  private final W world;
  private final ClaimDecoder<W> decoder;
  private final LongSupplier clockNanos;
  private final boolean lasting;
  private final LocalClaims<W> localClaims = new LocalClaims<>();
  private final Book<W> local;
  private final List<Book<W>> received = new ArrayList<>();

  // Lists, because an ArrayDeque that fails to grow forgets all that it held.
  private final List<Book<W>> unsettled = new ArrayList<>();
  private final List<Ticket<W>> newlyBroken = new ArrayList<>();

  private final ArrayDeque<Ticket<W>> newlyHolding = new ArrayDeque<>();
  private boolean checking;
  private boolean announcing;
  private long cpuNanos;

  /** A ledger that times itself by the wall clock. */
  public Ledger(W world, ClaimDecoder<W> decoder) {
    this(world, decoder, new WallClock());
  }

  /** A ledger that times itself by a clock, read twice for each submit and each wake-up. */
  public Ledger(W world, ClaimDecoder<W> decoder, LongSupplier clockNanos) {
    this(world, decoder, clockNanos, /* lasting= */ false);
  }

  private Ledger(W world, ClaimDecoder<W> decoder, LongSupplier clockNanos, boolean lasting) {
    this.world = world;
    this.lasting = lasting;
    this.decoder = decoder;
    this.clockNanos = clockNanos;
    this.local = new Book<>(this, world, localClaims, lasting);
  }

  /**
   * A ledger for a world in which a claim that holds stays true, or is watched by the VM from then
   * on. It never checks such a claim again. It checks a ticket's claims in order and stops at the
   * first that does not hold, so a ticket that waits may have a false claim further on.
   */
  public static <W> Ledger<W> ofLastingClaims(W world, ClaimDecoder<W> decoder) {
    return new Ledger<>(world, decoder, new WallClock(), /* lasting= */ true);
  }

  /** Opens a source for the life of the ledger. Nothing is read from it yet. */
  public Table open(ClaimSource source) {
    received.add(new Book<>(this, world, new ReceivedClaims<>(source, decoder), lasting));
    return new Table(this, received.size() - 1);
  }

  /**
   * Checks and watches the claims of received code. If the ticket holds, install the code before
   * any guest code runs. The listener hears only of later changes. The ticket keeps the array.
   */
  public Ticket<W> submit(Table table, int[] partIndexes, Listener listener) {
    if (table.ledger != this) {
      throw new IllegalArgumentException("another ledger opened this table");
    }
    return submit(received.get(table.number), partIndexes, listener);
  }

  /** The same for code compiled here. The ticket does not keep the set. */
  public Ticket<W> submit(ClaimSet<W> claims, Listener listener) {
    return submit(local, localClaims.intern(claims), listener);
  }

  /** The time spent decoding, checking and waking received claims, without that in listeners. */
  public long cpuNanos() {
    return cpuNanos;
  }

  /** The number of claims checked so far, each counted once in its table. Local code has one. */
  public int distinctClaims() {
    int count = local.claimCount();
    for (Book<W> book : received) {
      count += book.claimCount();
    }
    return count;
  }

  private Ticket<W> submit(Book<W> book, int[] partIndexes, Listener listener) {
    Ticket<W> ticket = new Ticket<>(book, partIndexes);
    long startNanos = beginChecks(book);
    try {
      ticket.join();
    } finally {
      checking = false;
      countTime(book, startNanos);
    }
    settle();
    ticket.handTo(listener);
    return ticket;
  }

  /** Checks the parts that a broken ticket's submit did not reach. */
  void checkRest(Ticket<W> ticket) {
    long startNanos = beginChecks(ticket.book);
    try {
      ticket.readRest();
    } finally {
      checking = false;
      countTime(ticket.book, startNanos);
    }
    settle();
  }

  void addUnsettled(Book<W> book) {
    unsettled.add(book);
  }

  void addNews(Ticket<W> ticket, Verdict verdict) {
    (verdict == Verdict.BROKEN ? newlyBroken : newlyHolding).add(ticket);
  }

  /**
   * Brings all verdicts up to date, and only then tells listeners. A change made by a check is
   * taken up when that round of checks ends, and news caused by a listener when it returns. What an
   * error cuts short stays listed for the next call.
   */
  void settle() {
    if (checking) {
      return;
    }
    while (!unsettled.isEmpty()) {
      Book<W> book = unsettled.get(0);
      long startNanos = beginChecks(book);
      try {
        book.settle();
      } finally {
        checking = false;
        countTime(book, startNanos);
      }
      unsettled.remove(0);
    }
    if (!announcing) {
      announce();
    }
  }

  /** A listener that throws must not leave other broken code installed. */
  private void announce() {
    Throwable failure = null;
    for (int told = 0; told < newlyBroken.size() || !newlyHolding.isEmpty(); ) {
      Ticket<W> ticket =
          told < newlyBroken.size() ? newlyBroken.get(told++) : newlyHolding.remove();
      announcing = true;
      try {
        ticket.announce();
      } catch (Throwable e) {
        failure = failure == null ? e : failure;
      } finally {
        announcing = false;
      }
    }
    if (failure != null) {
      Ledger.<RuntimeException>rethrow(failure); // The list stays, for those that could not hear.
    }
    newlyBroken.clear();
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void rethrow(Throwable failure) throws T {
    throw (T) failure;
  }

  /** The caller clears {@link #checking} itself, as it may have no stack left for a call. */
  private long beginChecks(Book<W> book) {
    if (checking) {
      throw new IllegalStateException("the check of a claim must not call the ledger");
    }
    long startNanos = book == local ? 0 : clockNanos.getAsLong();
    checking = true;
    return startNanos;
  }

  private void countTime(Book<W> book, long startNanos) {
    if (book != local) {
      cpuNanos += clockNanos.getAsLong() - startNanos;
    }
  }

  /** Not a lambda, whose first use would cost a new process milliseconds. */
  private static final class WallClock implements LongSupplier {
    @Override
    public long getAsLong() {
      return System.nanoTime();
    }
  }
}
