package fleetwarm.node.sim;

import fleetwarm.client.admin.ChangeAttempt;
import fleetwarm.client.admin.RollCall;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Request.Members;
import fleetwarm.protocol.Request.Members.Move;
import fleetwarm.protocol.Roster;
import fleetwarm.protocol.Seating;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A tool that adds one node if that is no member and else removes it, or dies at some time. */
final class SimChanger {
  private static final long REPEAT_MS = 150;

  /** Whether it waits neither for a node to copy the entries, nor for members to be up. */
  boolean isReckless;

  Runnable onDone = () -> {};

  private final World world;
  private final String name;
  private final BiConsumer<Members, Consumer<Answer>> sendToAll;
  private final Predicate<Roster> mayPropose;
  private final Map<String, Seating> answers = new HashMap<>();
  private final RollCall now;
  private ChangeAttempt attempt;
  private long highest;
  private boolean hasEnded;

  SimChanger(
      World world,
      RollCall from,
      String name,
      BiConsumer<Members, Consumer<Answer>> sendToAll,
      Predicate<Roster> mayPropose) {
    this.world = world;
    this.name = name;
    this.sendToAll = sendToAll;
    this.mayPropose = mayPropose;
    now = new RollCall(from.cluster(), from.roster(), answers);
  }

  void start(long patienceMs) {
    world.after(patienceMs, () -> hasEnded = true);
    repeat();
  }

  private void repeat() {
    if (hasEnded) {
      return;
    }
    if (attempt == null) {
      prepare();
    }
    if (attempt != null) {
      send();
    }
    world.after(REPEAT_MS, this::repeat);
  }

  private void prepare() {
    sendToAll.accept(Members.ask(), this::note);
    Seating guest = answers.get(name);
    if (now.roster().seatOf(name) != null) {
      begin(now.roster().without(name));
    } else if (guest != null && guest.cluster() != 0 && (isReckless || now.isCaughtUp(name))) {
      begin(now.roster().with(name, guest.run()));
    }
    if (guest != null && !now.isCaughtUp(name)) {
      Move step = guest.cluster() == 0 ? Move.INVITE : Move.ENACT;
      sendToAll.accept(new Members(step, now.cluster(), 0, guest.run(), now.roster()), this::note);
    }
  }

  private void note(Answer answer) {
    if (answer instanceof Seating told) {
      answers.put(told.name(), told);
    }
  }

  private void begin(Roster next) {
    Predicate<Roster> isViable = roster -> isReckless || now.isViable(roster);
    if (isViable.test(next) && mayPropose.test(next)) {
      world.trace("a tool asks for " + next);
      long number = ChangeAttempt.numberAbove(highest, world.random);
      attempt = new ChangeAttempt(now.cluster(), withPlantedBug(next), number, isViable);
    }
  }

  private Roster withPlantedBug(Roster next) {
    String last = "node " + (Roster.MOST_MEMBERS - 1);
    if (world.bug != Bug.ADD_TWO_AT_ONCE
        || next.generation() != 1
        || next.size() != 4
        || next.seatOf(last) != null) {
      return next;
    }
    List<Roster.Seat> seats =
        next.with(last, 0).seats().stream()
            .map(seat -> new Roster.Seat(seat.index(), seat.name(), Math.min(seat.since(), 1)))
            .toList();
    return new Roster(1, seats, next.newcomerRun(), next.former());
  }

  private void send() {
    ChangeAttempt sent = attempt;
    Members request = sent.request();
    sendToAll.accept(request, answer -> hear(sent, request, answer));
  }

  private void hear(ChangeAttempt sent, Members asked, Answer answer) {
    if (hasEnded || !sent.equals(attempt)) {
      return;
    }
    Members before = attempt.request();
    attempt.answered(asked, asHeard(answer));
    if (attempt.state() == ChangeAttempt.State.OVER) {
      hasEnded = true;
      onDone.run();
    } else if (attempt.state() != ChangeAttempt.State.PENDING) {
      highest = attempt.highest();
      attempt = null;
    } else if (!before.equals(attempt.request())) {
      send();
    }
  }

  private Answer asHeard(Answer answer) {
    return world.bug == Bug.IGNORE_OTHER_BALLOTS && answer instanceof Seating told
        ? new Seating(
            told.cluster(), told.roster(), told.name(), told.run(), told.receipt(), true, List.of())
        : answer;
  }
}
