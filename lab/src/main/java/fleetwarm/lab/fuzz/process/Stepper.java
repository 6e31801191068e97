package fleetwarm.lab.fuzz.process;

import fleetwarm.app.tiering.Tiering;
import fleetwarm.lab.fuzz.process.Stress.Compiles;
import fleetwarm.lab.fuzz.program.Transcript;
import fleetwarm.runtime.Guest;
import fleetwarm.runtime.exec.Tier;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Routine;
import fleetwarm.sharing.Draft;
import fleetwarm.sharing.Inbox;
import fleetwarm.sharing.Offer;
import fleetwarm.sharing.Transport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Stands between the interpreter and the real tiering, and takes control at every step: it delivers
 * entries, runs compiles, audits and forces exits. The tiering hears only what it asked to hear.
 */
final class Stepper implements Tier, Transport, AutoCloseable {
  private static final int MOST_STEPS_LATE = 40;

  private final Stress stress;
  private final List<Offer> offers;
  private final SplittableRandom random;
  private final Tiering tiering;
  private final Audit audit;
  private final ForcedExits exits;
  private final List<Published> published = new ArrayList<>();
  private final Queue<Runnable> compiles = new ArrayDeque<>();
  private final ExecutorService compileThread = Executors.newSingleThreadExecutor();

  /** The countdowns that the tiering set. The routines' own stay at zero. */
  private final Map<Routine, Countdowns> countdowns = new HashMap<>();

  private CompletableFuture<Void> compiling = CompletableFuture.completedFuture(null);
  private @Nullable Inbox inbox;
  private int steps;
  private int gateClosedUntil;

  private static final class Countdowns {
    int calls;
    int jumps;
  }

  Stepper(Guest guest, Stress stress, List<Offer> offers) {
    this.stress = stress;
    this.offers = offers;
    random = new SplittableRandom(stress.seed());
    exits = new ForcedExits(stress);
    tiering = Tiering.start(guest, stress.thresholds(), this::schedule, this, () -> {});
    audit = new Audit(guest.machine().modules, tiering);
    guest.machine().setTier(this);
  }

  void beforeRequest() {
    step(true);
    inspect();
  }

  @Override
  public void called(Routine routine) {
    Countdowns left = countdowns.computeIfAbsent(routine, key -> new Countdowns());
    // The entry point stays interpreted, so that what it dispatches to gets code of its own.
    if (step(false) && --left.calls < 0 && !routine.name.equals("handle")) {
      routine.callsUntilAttention = 0;
      tiering.called(routine);
      left.calls = routine.callsUntilAttention;
    }
    routine.callsUntilAttention = 0;
    inspect();
  }

  @Override
  public @Nullable LinkedCode looping(Routine routine, int pc) {
    Countdowns left = countdowns.computeIfAbsent(routine, key -> new Countdowns());
    LinkedCode code = null;
    if (step(false) && --left.jumps < 0) {
      code = tiering.looping(routine, pc);
      left.jumps = routine.jumpsUntilAttention;
    }
    routine.jumpsUntilAttention = 0;
    inspect();
    return code;
  }

  @Override
  public void exited(LinkedCode code) {
    tiering.exited(code);
  }

  /** Tells whether the gate may run in this step. */
  private boolean step(boolean idle) {
    boolean arrived = steps++ == stress.deliveryStep();
    if (arrived) {
      Objects.requireNonNull(inbox).deliver(offers);
    }
    boolean late = stress.compiles() == Compiles.LATE;
    if (!compiles.isEmpty() && (!late || random.nextInt(MOST_STEPS_LATE) == 0)) {
      while (!compiles.isEmpty()) {
        compiles.remove().run();
      }
      gateClosedUntil = late ? steps + random.nextInt(MOST_STEPS_LATE) : 0;
      arrived = true;
    }
    boolean open = steps >= gateClosedUntil;
    for (boolean more = open && (arrived || idle); more; ) {
      more = tiering.work();
    }
    return open;
  }

  private void inspect() {
    audit.check().forEach(exits::tamperWith);
  }

  private void schedule(Runnable compile) {
    switch (stress.compiles()) {
      case NEVER -> {}
      case AT_ONCE, LATE -> compiles.add(compile);
      case CONCURRENTLY -> compiling = compiling.thenRunAsync(compile, compileThread);
    }
  }

  @Override
  public void start(Inbox started) {
    inbox = started;
    started.crowd(1);
  }

  @Override
  public Parcel publish(Draft draft, long notBeforeNs) {
    published.add(new Published(draft.routine(), draft.payload(), draft.parts()));
    return Parcel.SAVED;
  }

  Outcome finish(Transcript transcript) {
    audit.check();
    compiling.join();
    Map<String, Number> counts = new TreeMap<>(tiering.statistics());
    counts.put(Outcome.STEPS, steps);
    counts.put(Outcome.EXIT_POINTS, exits.mostPoints());
    counts.put("claims_audited", audit.claimsChecked());
    audit.kinds().forEach(kind -> counts.put("runs_claiming_" + kind, 1));
    published.sort(Comparator.comparing(Published::name));
    return new Outcome(transcript, List.copyOf(published), counts);
  }

  @Override
  public void close() {
    audit.close();
    compileThread.shutdown();
  }
}
