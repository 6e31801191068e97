package fleetwarm.app.tiering;

import fleetwarm.claims.Listener;
import fleetwarm.claims.Ticket;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Modules;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One piece of code for a unit, local or cached, from its first check until it is discarded. */
final class Candidate implements Listener {
  final Unit unit;

  /** Null for code that was compiled here. */
  final @Nullable Offer offer;

  /** Null until an offer is decoded, which waits until its claims hold. */
  @Nullable Payload payload;

  @Nullable LinkedCode linked;

  /** Whether it is counted as waiting for a claim. */
  boolean waiting;

  /** Why it was refused or discarded, unless a claim broke. */
  @Nullable String problem;

  private final Gate gate;
  private @Nullable Ticket<Modules> ticket;
  private int exits;
  private int windowStart;

  Candidate(Gate gate, Unit unit, @Nullable Offer offer) {
    this.gate = gate;
    this.unit = unit;
    this.offer = offer;
  }

  Ticket<Modules> ticket() {
    return Objects.requireNonNull(ticket);
  }

  void setTicket(Ticket<Modules> value) {
    ticket = value;
  }

  /** Counts an exit, and tells whether they now come too often. */
  boolean keepsExiting(int entries, Policy policy) {
    if (entries - windowStart > policy.exitWindow()) {
      windowStart = entries;
      exits = 0;
    }
    return ++exits >= policy.exitLimit();
  }

  @Override
  public void holds() {
    gate.wake(this);
  }

  @Override
  public void broken() {
    gate.drop(this, null);
  }
}
