package fleetwarm.sharing;

import fleetwarm.claims.Listener;
import fleetwarm.claims.Ticket;
import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteReader;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One piece of code for a routine, local or cached, from its arrival until it is discarded. */
public final class Candidate<W> {
  final Slot<W> slot;
  final int grade;

  /** Means nothing for local code. */
  final long variant;

  /** Null for local code, and once the bytes are dropped. */
  @Nullable Offer offer;

  /** Null for cached code, and once it is installed for good. */
  @Nullable Compiled<W> local;

  /** Null until its claims are first checked. */
  @Nullable Ticket<W> ticket;

  /** Whether it is counted as waiting for a claim. */
  boolean waiting;

  private final boolean fromCache;

  Candidate(Slot<W> slot, Offer offer) {
    this.slot = slot;
    this.grade = Grade.read(offer.payload());
    this.variant = offer.variant();
    this.offer = offer;
    this.fromCache = true;
  }

  Candidate(Slot<W> slot, Compiled<W> local, int grade) {
    this.slot = slot;
    this.grade = grade;
    this.variant = 0;
    this.local = local;
    this.fromCache = false;
  }

  public boolean isFromCache() {
    return fromCache;
  }

  /** During an install of cached code: a new reader over what {@link Compiled#encode} gave. */
  public ByteReader code() {
    ByteReader payload = Objects.requireNonNull(offer).payload();
    Grade.read(payload);
    return payload;
  }

  /** During an install of local code: what the runtime submitted. */
  public Compiled<W> local() {
    return Objects.requireNonNull(local);
  }

  /** Its claims. Only for code that is installed, or being installed. */
  public Ticket<W> ticket() {
    return Objects.requireNonNull(ticket);
  }

  boolean holds() {
    return ticket != null && ticket.verdict() == Verdict.HOLDS;
  }

  Listener listener() {
    return new Listener() {
      @Override
      public void holds() {
        slot.gate.wake(Candidate.this);
      }

      @Override
      public void broken() {
        slot.gate.refute(Candidate.this);
      }
    };
  }
}
