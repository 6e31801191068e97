package fleetwarm.app.tiering;

import fleetwarm.claims.Claim;
import fleetwarm.claims.ClaimSource;
import fleetwarm.claims.Ledger;
import fleetwarm.claims.Listener;
import fleetwarm.claims.Ticket;
import fleetwarm.claims.Verdict;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Counters;
import fleetwarm.client.Receiver;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import fleetwarm.optimizer.Optimizer;
import fleetwarm.protocol.Catalog;
import fleetwarm.protocol.Received;
import fleetwarm.runtime.Guest;
import fleetwarm.runtime.claims.ClaimKinds;
import fleetwarm.runtime.claims.StaticClaim;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.code.CodeReader;
import fleetwarm.runtime.code.CodeWriter;
import fleetwarm.runtime.exec.Machine;
import fleetwarm.runtime.exec.Tier;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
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
