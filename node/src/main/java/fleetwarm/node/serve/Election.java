package fleetwarm.node.serve;

import fleetwarm.protocol.Answer.Casting;
import fleetwarm.protocol.Answer.Casting.Verdict;
import fleetwarm.protocol.Repair;
import fleetwarm.protocol.Request.Bid;
import fleetwarm.protocol.Stance;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * What one node knows of the seeders of one build and cohort. It is handed the time, and belongs to
 * one thread at a time.
 *
 * <p>Nodes share only the {@link Round}. The first in a fixed order gives the one place away at
 * once, and a seeder tells every node that it holds it. Each later node steps in only when the
 * place has stayed vacant for a while longer. So a herd is settled by one node, and a disagreement
 * costs a seeder too many. A <em>round</em> lasts until one of its seeders is done. See
 * journal/choosing-seeders.md.
 */
final class Election {
  /** For each node that comes before this one. */
  static final long DEFERENCE_MS = 10_000;

  private static final long FIRST_PAUSE_MS = 30_000;
  private static final int MOST_DOUBLINGS = 7;

  /** So many reports of a lack, each within a day of the last, call for a new round. */
  private static final int REPORTS = 2;

  private static final long REPORT_LIFE_MS = 24 * 3_600_000;
  private static final int MOST_REMEMBERED = 64;

  /** The stance is that of the question until the seeder has confirmed that it is one. */
  private record Place(Stance stance, boolean lacksTraffic, long heardAtMs) {}

  private final Map<Long, Place> places = new HashMap<>();

  /** Former seeders, whose words may come late. */
  private final Set<Long> former = new LinkedHashSet<>();

  private boolean isOpen;
  private boolean hadOneDone;
  private boolean hasCode;
  private boolean takesRunning;

  /** Whether the last seeder that was lost lacked traffic, so that its code is not to be kept. */
  private boolean hasLostASpare;

  private Losses losses = new Losses();
  private long vacantSinceMs;
  private long wantedUntilMs = Long.MIN_VALUE;
  private int bar;
  private int reports;
  private long reportedAtMs;
  private int rounds;
  private int wantedRound;
  private long reseedsAtMs = Long.MIN_VALUE;

  /**
   * Answers a bid.
   *
   * @param rank how many nodes that are in touch come before this one
   * @param findsCode looks whether the store has code of this cohort that no seeder is known to
   *     have left unfinished
   */
  Casting hear(Bid bid, int rank, BooleanSupplier findsCode, long nowMs) {
    endLeases(nowMs);
    Verdict verdict;
    if (former.contains(bid.id())) {
      verdict = Verdict.SEEDED;
    } else if (bid.stance().holdsAPlace() && hadOneDone && !isOpen && !callsForARound(nowMs)) {
      // Were it to go on telling, a node that has restarted would take the round for open.
      dismiss(bid.id());
      verdict = Verdict.SEEDED;
    } else if (bid.stance().holdsAPlace()) {
      seat(bid, nowMs);
      verdict = Verdict.TAKEN;
    } else if (bid.stance().isLastWord()) {
      leave(bid, nowMs);
      verdict = Verdict.SEEDED;
    } else {
      noteLack(bid, nowMs);
      verdict = bid.stance() == Stance.WATCHING ? Verdict.SEEDED : ask(bid, rank, findsCode, nowMs);
    }
    if (verdict == Verdict.CHOSEN) {
      return Casting.choosing(rounds, losses.areAny() && !hasLostASpare && places.size() == 1);
    }
    return new Casting(verdict, verdict == Verdict.SEEDED || !isBusy() ? bar : Casting.NO_REPORTS);
  }

  Round round() {
    return hadOneDone && !isOpen ? Round.done(rounds, bar) : losses.inRound(rounds);
  }

  /** Takes what another node, or this one before a restart, has stored. */
  void learn(Round stored, long nowMs) {
    if (stored.number() <= round().number()) {
      return;
    }
    endLeases(nowMs);
    if (stored.count() > rounds) {
      count(stored.count(), nowMs);
      if (!stored.isDone()) {
        former.clear(); // It may have taken that round's seeders for stragglers.
        takesRunning = rounds == 1;
      }
    }
    if (stored.isDone()) {
      finish(stored.bar());
    } else {
      isOpen = true;
      reports = 0;
      losses.learn(stored);
    }
  }

  /** Has the next start open a round for a {@link Repair#request}, unless one has been opened. */
  void reseed(int request) {
    wantedRound = Math.max(wantedRound, Round.firstFor(request));
  }

  boolean hasGivenUp() {
    return losses.areTooMany();
  }

  private void endLeases(long nowMs) {
    for (Map.Entry<Long, Place> place : List.copyOf(places.entrySet())) {
      if (nowMs - place.getValue().heardAtMs >= Stance.LEASE_MS) {
        lose(place.getKey(), /* isDeath= */ true, nowMs);
      }
    }
  }

  private Verdict ask(Bid bid, int rank, BooleanSupplier findsCode, long nowMs) {
    Place own = places.get(bid.id());
    if (own != null && own.stance.holdsAPlace()) {
      return Verdict.CHOSEN; // The question was held up on its way.
    }
    // Its last answer may have been lost, and its place given away by another node since.
    if (places.remove(bid.id()) != null && hasRoom()) {
      seat(bid, nowMs);
      return Verdict.CHOSEN;
    }
    if (!isOpen && !hasCode && !hadOneDone) {
      hasCode = findsCode.getAsBoolean();
      isOpen = !hasCode;
      takesRunning = isOpen;
    }
    boolean isStart = bid.stance() == Stance.STARTING;
    boolean isVacant =
        isOpen && hasRoom() && losses.allowAnother(nowMs) && (isStart || takesRunning);
    if (!isVacant && !(isStart && callsForARound(nowMs))) {
      return isOpen ? Verdict.TAKEN : Verdict.SEEDED;
    }
    if (nowMs > wantedUntilMs) {
      vacantSinceMs = nowMs;
    }
    wantedUntilMs = nowMs + DEFERENCE_MS;
    if (nowMs - vacantSinceMs < rank * DEFERENCE_MS) {
      return Verdict.VACANT;
    }
    losses.confirm();
    seat(bid, nowMs);
    return Verdict.CHOSEN;
  }

  private void seat(Bid bid, long nowMs) {
    if (!places.containsKey(bid.id())) {
      losses.takeBack(bid.id());
      rounds = Math.max(rounds, 1);
      if (callsForARound(nowMs)) {
        List.copyOf(places.keySet()).forEach(this::dismiss);
        count(Math.max(rounds + 1, wantedRound), nowMs);
        takesRunning = false;
      } else if (!isOpen && !hasCode) {
        // After a restart it cannot know whether a second seeder was lost, and no start may come.
        takesRunning = true;
      }
      isOpen = true;
      reports = 0;
      wantedUntilMs = Long.MIN_VALUE;
    }
    if (places.size() < MOST_REMEMBERED || places.containsKey(bid.id())) {
      places.put(bid.id(), new Place(bid.stance(), lacksTraffic(bid), nowMs));
    }
  }

  private void count(int round, long nowMs) {
    if (Round.requestOf(round) > Round.requestOf(rounds)) {
      losses = new Losses(); // The operator may have mended their cause.
    }
    rounds = round;
    reseedsAtMs = round > 1 ? nowMs + pauseMs(2 * (round - 2)) : Long.MIN_VALUE;
  }

  private void leave(Bid bid, long nowMs) {
    if (bid.stance() == Stance.DONE && mayEndTheRound(bid.id())) {
      // What a seeder could not share, no later one will.
      finish((int) Math.min(bid.lacking() * 3L / 2, Casting.NO_REPORTS));
    } else {
      lose(bid.id(), /* isDeath= */ false, nowMs);
      if (bid.lacking() == Bid.GAVE_UP) {
        // So would the next, and a running instance would have dropped its code for nothing.
        takesRunning = false;
      }
    }
    dismiss(bid.id());
  }

  /**
   * A seeder repeats its last word while a node is down, and the next round may begin meanwhile.
   */
  private boolean mayEndTheRound(long id) {
    return rounds <= 1 || places.containsKey(id) || losses.suspects(id);
  }

  private void finish(int nextBar) {
    rounds = Math.max(rounds, 1);
    isOpen = false;
    hadOneDone = true;
    takesRunning = false;
    losses = new Losses();
    reports = 0;
    bar = nextBar;
  }

  private void lose(long id, boolean isDeath, long nowMs) {
    Place place = places.remove(id);
    if (place != null && isOpen) {
      takesRunning = true;
      wantedUntilMs = Long.MIN_VALUE;
      if (place.stance.holdsAPlace()) {
        losses.suspect(id, isDeath, nowMs);
        hasLostASpare = place.lacksTraffic;
      }
    }
  }

  private void dismiss(long id) {
    places.remove(id);
    if (former.add(id) && former.size() > MOST_REMEMBERED) {
      former.remove(former.iterator().next());
    }
  }

  /** While code is coming, instances are bound to be ahead of the cache. */
  private void noteLack(Bid bid, long nowMs) {
    if (nowMs - reportedAtMs > REPORT_LIFE_MS) {
      reports = 0;
    }
    if (bid.lacking() > bar && !isBusy()) {
      reports = Math.min(reports + 1, REPORTS);
      reportedAtMs = nowMs;
    }
  }

  private boolean callsForARound(long nowMs) {
    boolean isLacking = reports == REPORTS && nowMs >= reseedsAtMs;
    return ((isLacking && losses.allowAnother(nowMs)) || rounds < wantedRound) && !isBusy();
  }

  /** A seeder that gets no traffic may be a spare, so it gets one other beside it. */
  private boolean hasRoom() {
    return places.size() < 2 && places.values().stream().allMatch(Place::lacksTraffic);
  }

  private static boolean lacksTraffic(Bid bid) {
    return bid.stance() == Stance.IDLE
        || (bid.stance() == Stance.SEEDING && bid.lacking() == Bid.STARVES);
  }

  private boolean isBusy() {
    return places.values().stream().anyMatch(place -> place.stance != Stance.IDLE);
  }

  static long pauseMs(int doublings) {
    return FIRST_PAUSE_MS << Math.min(doublings, MOST_DOUBLINGS);
  }
}
