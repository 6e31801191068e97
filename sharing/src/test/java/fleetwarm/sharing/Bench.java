package fleetwarm.sharing;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Ledger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** One machine between a runtime and a cache that the test plays, with a clock that it moves. */
final class Bench implements Transport, Observer<Flags> {
  static final long MS = 1_000_000;

  final Flags world = new Flags();
  final List<HeldParcel> outbox = new ArrayList<>();
  final List<String> asked = new ArrayList<>();
  final Map<String, Long> reliedOn = new HashMap<>();
  final List<Long> forgotten = new ArrayList<>();
  final List<String> reports = new ArrayList<>();
  final List<String> arrived = new ArrayList<>();
  final List<String> arrivedAtRest = new ArrayList<>();
  final List<Claim<Flags>> refuted = new ArrayList<>();
  final Sharing<Flags> sharing;

  /** Close to the end of the range, so that a comparison which cannot wrap fails. */
  long nowNs = Long.MAX_VALUE - 100 * MS;

  boolean isRevoked;
  boolean hasReportedRevoked;

  private Inbox inbox;

  /** Every lot that it draws is this share of the highest. */
  Bench(double lot, long budgetBytes) {
    this(lot, budgetBytes, /* lasting= */ false);
  }

  private Bench(double lot, long budgetBytes, boolean lasting) {
    Random lots =
        new Random() {
          @Override
          public int nextInt(int bound) {
            return (int) (lot * bound);
          }
        };
    Sharing.Wiring wiring = new Sharing.Wiring(this, () -> {}, budgetBytes, lots);
    Ledger<Flags> ledger =
        lasting ? Ledger.ofLastingClaims(world, world) : new Ledger<>(world, world);
    sharing = Sharing.start(ledger, this, wiring, nowNs);
  }

  Bench(double lot) {
    this(lot, 1 << 20);
  }

  /** With claims that are final once they hold. */
  static Bench lasting() {
    return new Bench(0.5, 1 << 20, /* lasting= */ true);
  }

  /** An entry whose code is the one byte of its variant's number. */
  static Offer entry(String routine, int variant, int grade, int... flags) {
    return new Flags.Entry(routine, variant, new byte[] {(byte) grade, (byte) variant}, flags);
  }

  void deliver(Offer... offers) {
    post(offers);
    work();
  }

  void post(Offer... offers) {
    inbox.deliver(List.of(offers));
  }

  Bench boot(int crowd) {
    inbox.packEnds();
    return hear(crowd);
  }

  Bench hear(int crowd) {
    inbox.crowd(crowd);
    work();
    return this;
  }

  void tick() {
    inbox.tick();
    work();
  }

  void work() {
    for (boolean more = true; more; ) {
      more = sharing.work(nowNs);
    }
  }

  Routine want(String name) {
    return want(name, Installer.Outcome.INSTALLED);
  }

  Routine want(String name, Installer.Outcome usual) {
    Routine routine = new Routine();
    routine.usual = usual;
    routine.slot = sharing.want(name, routine);
    work();
    return routine;
  }

  @Override
  public boolean isRevoked() {
    return isRevoked;
  }

  @Override
  public void reportRevoked() {
    hasReportedRevoked = true;
  }

  long count(String name) {
    Map<String, Number> statistics = new HashMap<>();
    sharing.addStatistics(statistics);
    return statistics.getOrDefault(name, 0).longValue();
  }

  @Override
  public void start(Inbox started) {
    inbox = started;
  }

  @Override
  public Parcel publish(Draft draft, long notBeforeNs) {
    outbox.add(new HeldParcel(draft, notBeforeNs));
    return outbox.get(outbox.size() - 1);
  }

  @Override
  public void requestVariants(String routine) {
    asked.add(routine);
  }

  @Override
  public void relyOn(String routine, long variant) {
    reliedOn.put(routine, variant);
  }

  @Override
  public void forget(long variant) {
    forgotten.add(variant);
  }

  @Override
  public void report(long variant, boolean useful) {
    reports.add(variant + (useful ? " useful" : " useless"));
  }

  @Override
  public void arrived(String routine) {
    arrived.add(routine);
  }

  @Override
  public void arrivedAtRest(int number, int grade) {
    arrivedAtRest.add(sharing.routine(number) + " " + grade);
  }

  @Override
  public void refuted(List<Claim<Flags>> claims) {
    refuted.addAll(claims);
  }

  final class Routine implements Installer<Flags> {
    /** Outcomes by variant. Any other has the usual one. */
    final Map<Integer, Outcome> outcomes = new HashMap<>();

    Outcome usual;
    Slot<Flags> slot;
    int discards;

    /** "none", "local", or the number of a variant. */
    String runs = "none";

    /** Compiles as soon as it is hot, and returns what that put in the outbox, if anything. */
    HeldParcel compile(int... flags) {
      int before = outbox.size();
      slot.submit(Flags.Code.of(new byte[] {0}, flags), slot.turnWhenHot(nowNs), 32, nowNs);
      return outbox.size() == before ? null : outbox.get(before);
    }

    @Override
    public Outcome install(Candidate<Flags> candidate) {
      int variant = candidate.isFromCache() ? candidate.code().u8() : -1;
      Outcome outcome = outcomes.getOrDefault(variant, usual);
      if (outcome.compareTo(Outcome.RESTING) <= 0) {
        runs = variant < 0 ? "local" : String.valueOf(variant);
      }
      return outcome;
    }

    @Override
    public void discard() {
      discards++;
      runs = "none";
    }
  }
}
