package fleetwarm.client.admin;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import fleetwarm.client.Backoff;
import fleetwarm.client.Broadcast;
import fleetwarm.client.Call;
import fleetwarm.client.Chance;
import fleetwarm.client.Clock;
import fleetwarm.client.Inquiry;
import fleetwarm.client.Link;
import fleetwarm.client.Network;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Request.Members.Move;
import fleetwarm.protocol.Roster;
import fleetwarm.protocol.Seating;
import fleetwarm.protocol.Sender;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Shows the members, and changes them one at a time by {@link ChangeAttempt}s. It may die at any
 * point: each generation is a whole cluster, and another call goes on from there. It belongs to one
 * thread.
 */
public final class MembersAdmin {
  private static final int POLL_MS = 50;
  private static final int STRAGGLER_MS = 500;
  private static final int QUIET_MS = 3_000;

  private final Network network;
  private final long timeoutMs;
  private final Consumer<String> progress;
  private final Map<String, Link> links = new HashMap<>();
  private final Map<String, String> problems = new HashMap<>();
  private long deadlineNs;
  private long quietUntilNs;
  private String awaited = "";
  private boolean isAdding;
  private boolean hasStepped;
  private boolean hasProposed;

  MembersAdmin(Network network, long timeoutMs, Consumer<String> progress) {
    this.network = network;
    this.timeoutMs = timeoutMs;
    this.progress = progress;
  }

  /** Finds the members, and asks each how it stands. */
  public RollCall list() throws IOException, InterruptedException {
    String problem = String.join("; ", new Inquiry(network, timeoutMs).run(System.nanoTime()));
    Sender found = network.bearings.home();
    if (!network.bearings.whyHomeless().isEmpty()) {
      throw new IOException(network.bearings.whyHomeless() + "; check --peers, and --cache");
    } else if (found == null) {
      throw new IOException(
          problem.isEmpty()
              ? "these nodes have not formed a cluster; see 'fleetwarm status'"
              : "no node of a cluster told its members (" + explained(problem) + ")");
    }
    return call(new RollCall(found.cluster(), found.roster(), Map.of()), List.of());
  }

  /** Why that node gave no answer to the last call. */
  public String problemOf(String name) {
    return explained(problems.getOrDefault(name, name + ": no answer"));
  }

  /** Returns once all of them vote. Each copies the entries before the first is added. */
  public RollCall add(List<String> names, Duration patience)
      throws IOException, InterruptedException {
    RollCall now = begin(/* adds= */ true, patience);
    for (boolean isClosed = false;
        !isClosed || !now.roster().names().containsAll(names);
        isClosed = true) {
      List<String> left = new ArrayList<>(names);
      left.removeAll(now.roster().names());
      checkCount(now.roster(), left.size());
      Roster wanted = now.roster();
      if (!left.isEmpty()) {
        now = awaitGuests(now, left);
        wanted = wanted.with(left.get(0), requireNonNull(now.answers().get(left.get(0))).run());
      }
      now = step(now, wanted, names);
    }
    return finish(now, names);
  }

  /**
   * Returns once the others have all that was saved, so that these can be switched off.
   *
   * @param mayBeUnknown whether a name is in order that is no member, and was not lately removed
   */
  public RollCall remove(List<String> names, boolean mayBeUnknown, Duration patience)
      throws IOException, InterruptedException {
    RollCall now = begin(/* adds= */ false, patience);
    now = call(now, names);
    String ambiguity = network.bearings.ambiguity(areDeadMembers(names, now));
    if (!ambiguity.isEmpty()) {
      throw new IOException(ambiguity);
    }
    boolean isClosed = false;
    if (!mayBeUnknown && !unknownAmong(names, now).isEmpty()) {
      now = call(step(now, now.roster(), names), names); // An interrupted change may add it.
      isClosed = true;
      List<String> unknown = unknownAmong(names, now);
      if (!unknown.isEmpty()) {
        throw new IOException(
            (unknown.get(0)
                    + " is not among the members, "
                    + String.join(",", now.roster().names()))
                + "; check its spelling, or pass over it with --if-member");
      }
    }
    List<String> ordered = new ArrayList<>();
    for (String name : names) {
      ordered.add(now.votes(name) ? ordered.size() : 0, name); // The dead go first.
      if (now.roster().seatOf(name) == null) {
        progress.accept(name + " is no member");
      }
    }
    for (; ; isClosed = true) {
      List<String> left = ordered.stream().filter(now.roster().names()::contains).toList();
      if (left.isEmpty() && isClosed) {
        return finish(now, List.of());
      }
      checkCount(now.roster(), -left.size());
      now = step(now, left.isEmpty() ? now.roster() : now.roster().without(left.get(0)), names);
    }
  }

  /** Throws if another tool has added one of them since their removal. */
  public void checkGone(List<String> names, RollCall left)
      throws IOException, InterruptedException {
    Roster now = call(left, List.of()).roster();
    if (names.stream().anyMatch(now.names()::contains)) {
      throw overtaken(now);
    }
  }

  /**
   * A node that runs under that name, as one does that was to be added, shows that it is no typo.
   */
  private static List<String> unknownAmong(List<String> names, RollCall now) {
    return names.stream()
        .filter(name -> now.roster().seatOf(name) == null && !now.roster().former().contains(name))
        .filter(name -> now.answers().values().stream().noneMatch(told -> told.name().equals(name)))
        .toList();
  }

  /** A live one's name says nothing of which cluster is meant: it may be the reused address. */
  private static boolean areDeadMembers(List<String> names, RollCall now) {
    return now.roster().names().containsAll(names)
        && names.stream().noneMatch(now.answers()::containsKey);
  }

  private RollCall begin(boolean adds, Duration patience) throws IOException, InterruptedException {
    isAdding = adds;
    hasStepped = false;
    hasProposed = false;
    deadlineNs = Clock.after(patience.toMillis());
    quietUntilNs = Clock.after(QUIET_MS);
    RollCall now = list();
    checkReleases(now.roster().names());
    return now;
  }

  private void checkReleases(List<String> names) throws IOException {
    for (String name : names) {
      if (Call.isOfAnEarlierRelease(problems.getOrDefault(name, ""))) {
        throw new IOException(
            problemOf(name) + "; upgrade every node before you change the members");
      }
    }
  }

  private static void checkCount(Roster roster, int more) throws IOException {
    int count = roster.size() + more;
    if (more != 0 && roster.size() < Roster.FEWEST_TO_CHANGE) {
      throw new IOException(
          "a cluster of one is for trials, and cannot change; deploy three nodes");
    } else if (more < 0 && count < Roster.FEWEST_TO_CHANGE) {
      throw new IOException("a cluster keeps at least 3 members, not " + count + "; add first");
    } else if (count > Roster.MOST_MEMBERS) {
      throw new IOException("a cluster has at most 7 members, not " + count + "; remove first");
    } else if (roster.generation() + Math.abs(more) > Roster.LAST_GENERATION) {
      throw new IOException("a cluster can change only " + Roster.LAST_GENERATION + " times");
    }
  }

  private RollCall awaitGuests(RollCall last, List<String> guests)
      throws IOException, InterruptedException {
    while (true) {
      RollCall now = callAgain(last, guests);
      checkReleases(guests);
      List<String> lacking = new ArrayList<>();
      for (String name : guests) {
        Seating told = now.answers().get(name);
        if (told == null) {
          lacking.add(name + " to start (" + problemOf(name) + ")");
        } else if (!now.isCaughtUp(name)) {
          invite(name, told, now);
          lacking.add(name + " to copy the entries from a ready majority");
        }
      }
      if (lacking.isEmpty()) {
        return now;
      }
      pause(String.join(", and ", lacking));
    }
  }

  private void invite(String name, Seating told, RollCall now)
      throws IOException, InterruptedException {
    if (!told.name().equals(name)) {
      throw new IOException(name + " calls itself " + told.name() + "; check its --advertise");
    } else if (told.cluster() != 0 && told.cluster() != now.cluster()) {
      throw new IOException(
          (name + " is of another cluster; start it on an empty folder,")
              + " with itself and the present members in --peers");
    }
    Move step = told.cluster() == 0 ? Move.INVITE : Move.ENACT;
    var unused =
        send(List.of(name), new Request.Members(step, now.cluster(), 0, told.run(), now.roster()))
            .next();
  }

  /**
   * Returns once the members are the wanted ones, which may be the present ones, or an interrupted
   * change of one of the {@code names} has been finished. No earlier change can be made after that.
   */
  private RollCall step(RollCall last, Roster wanted, List<String> names)
      throws IOException, InterruptedException {
    Roster next = wanted;
    long highest = 0;
    for (Backoff backoff = new Backoff(); ; ) {
      RollCall now = call(last, next.names());
      if (!now.roster().equals(last.roster())) {
        return conclude(last, now.roster(), names);
      }
      checkReleases(now.roster().names());
      String lack = lackOf(next, /* needsNewcomer= */ next.equals(wanted), now);
      if (!lack.isEmpty()) {
        pause(lack + (next.equals(wanted) ? "" : ", to finish an interrupted change first"));
        continue;
      }
      long number = ChangeAttempt.numberAbove(highest, Chance.RANDOM);
      ChangeAttempt attempt =
          wanted.equals(now.roster())
              ? ChangeAttempt.toKeep(now.cluster(), wanted, number, next::equals)
              : new ChangeAttempt(now.cluster(), wanted, number, next::equals);
      run(attempt, now);
      highest = attempt.highest();
      if (attempt.state() == ChangeAttempt.State.OVER) {
        return conclude(last, attempt.roster(), names);
      } else if (attempt.state() == ChangeAttempt.State.KEPT) {
        return now;
      } else if (attempt.state() == ChangeAttempt.State.HELD_BACK) {
        next = attempt.roster();
      } else {
        pause("another change to end");
      }
      Thread.sleep(backoff.nextMs());
    }
  }

  /** What has to come before those can be the members, or the empty string. */
  private String lackOf(Roster next, boolean needsNewcomer, RollCall now)
      throws IOException, InterruptedException {
    if (!now.isSettled() || !now.isViable(next)) {
      return majorityOf(now.isSettled() ? next : now.roster(), now);
    } else if (next.equals(now.roster())) {
      return "";
    }
    List<String> behind = new ArrayList<>(next.names());
    behind.removeAll(now.missingFrom(next));
    int spare = behind.size() - next.majority();
    long run = needsNewcomer ? next.newcomerRun() : 0;
    Broadcast broadcast =
        send(
            behind,
            new Request.Members(
                Move.REHEARSE, now.cluster(), now.roster().generation(), run, next));
    for (Call call = broadcast.next(); call != null; call = broadcast.next()) {
      String name = nameOf(call);
      if (call.answer() == null) {
        problems.put(name, call.problem());
      } else if (call.answer() instanceof Seating told && told.isCaughtUp()) {
        behind.remove(name);
      }
    }
    checkReleases(next.names());
    return behind.size() <= spare
        ? ""
        : (String.join(", ", behind) + " to call the others of " + String.join(",", next.names()))
            + " by those names, and to read their logs";
  }

  private void run(ChangeAttempt attempt, RollCall now) throws IOException, InterruptedException {
    while (attempt.state() == ChangeAttempt.State.PENDING) {
      Request.Members request = attempt.request();
      hasProposed |= attempt.hasProposed();
      Broadcast broadcast = send(now.roster().names(), request);
      while (attempt.state() == ChangeAttempt.State.PENDING && request.equals(attempt.request())) {
        Call call = broadcast.next();
        if (call == null) {
          pause("a majority to agree (" + network.meters.problem + ")");
          break;
        } else if (call.answer() != null) {
          attempt.answered(request, call.answer());
        }
      }
    }
  }

  private RollCall conclude(RollCall last, Roster chosen, List<String> names) throws IOException {
    hasProposed = false;
    List<String> changed = new ArrayList<>(last.roster().names());
    changed.removeAll(chosen.names());
    Roster.Seat added = chosen.newcomer();
    if (added != null) {
      changed.add(added.name());
    }
    // Only the first step can meet an interrupted change. Later, another tool is at work.
    boolean isMeant = (added != null) == isAdding || !hasStepped;
    if (chosen.generation() != last.roster().generation() + 1
        || !names.containsAll(changed)
        || !isMeant) {
      throw overtaken(chosen);
    }
    hasStepped = true;
    progress.accept(
        (added != null ? "added " : "removed ")
            + String.join(",", changed)
            + ((added != null) == isAdding
                ? ""
                : ", to finish an interrupted change before undoing it"));
    quietUntilNs = Clock.after(QUIET_MS);
    return new RollCall(last.cluster(), chosen, Map.of());
  }

  private RollCall finish(RollCall last, List<String> added)
      throws IOException, InterruptedException {
    while (true) {
      RollCall now = call(last, List.of());
      if (!now.roster().names().containsAll(added)) {
        throw overtaken(now.roster());
      }
      List<String> silent = added.stream().filter(name -> !now.votes(name)).toList();
      if (now.isSettled() && silent.isEmpty()) {
        return now;
      }
      pause(
          now.isSettled() ? String.join(", ", silent) + " to vote" : majorityOf(now.roster(), now));
    }
  }

  private static IOException overtaken(Roster by) {
    return new IOException(
        ("another change came first, and the members are now " + String.join(",", by.names()))
            + "; run this again if it is still wanted");
  }

  private String majorityOf(Roster members, RollCall now) {
    String missing =
        now.missingFrom(members).stream()
            .map(name -> now.answers().containsKey(name) ? name + " is not ready" : problemOf(name))
            .collect(joining("; "));
    return ("a ready majority of " + String.join(",", members.names()))
        + (missing.isEmpty() ? " to catch up" : " (" + missing + ")");
  }

  private void pause(String what) throws IOException, InterruptedException {
    if (Clock.msUntil(deadlineNs) == 0) {
      throw new IOException(
          "gave up waiting for "
              + what
              + (hasProposed
                  ? "; the change may yet be made, so run this again or run its opposite"
                  : "; see 'fleetwarm members', and run this again"));
    }
    if (Clock.msUntil(quietUntilNs) == 0 && !what.equals(awaited)) {
      awaited = what;
      quietUntilNs = Clock.after(QUIET_MS);
      progress.accept("waiting for " + what);
    }
    Thread.sleep(POLL_MS);
  }

  private RollCall callAgain(RollCall last, List<String> others)
      throws IOException, InterruptedException {
    RollCall now = call(last, others);
    if (!now.roster().equals(last.roster())) {
      throw overtaken(now.roster());
    }
    return now;
  }

  /** Asks the members and some others, and goes on to any later roster that they tell of. */
  private RollCall call(RollCall last, List<String> others) throws InterruptedException {
    Roster roster = last.roster();
    Map<String, Seating> answers = new HashMap<>();
    RollCall now = new RollCall(last.cluster(), roster, answers);
    List<String> names =
        Stream.concat(roster.names().stream(), others.stream()).distinct().toList();
    Broadcast broadcast = send(names, Request.Members.ask());
    for (Call call = broadcast.next(); call != null; call = broadcast.next()) {
      if (call.answer() instanceof Seating told) {
        answers.put(nameOf(call), told);
        if (told.cluster() == last.cluster() && told.roster().generation() > roster.generation()) {
          return call(new RollCall(last.cluster(), told.roster(), Map.of()), others);
        }
      }
      // Those that hung before are not waited for each time.
      if (now.isSettled()
          && names.stream()
              .allMatch(name -> answers.containsKey(name) || problems.containsKey(name))) {
        broadcast.endWithin(STRAGGLER_MS);
      }
    }
    broadcast.calls().forEach(each -> problems.put(nameOf(each), each.problem()));
    problems.keySet().removeAll(answers.keySet());
    return now;
  }

  private Broadcast send(List<String> names, Request request) {
    List<Link> to = names.stream().map(name -> links.computeIfAbsent(name, this::linkTo)).toList();
    return new Broadcast(to, request, Clock.after(timeoutMs));
  }

  private Link linkTo(String name) {
    return network.linksTo(List.of(network.bearings.placeOf(name))).get(0);
  }

  private String nameOf(Call call) {
    return links.keySet().stream()
        .filter(name -> call.link.equals(links.get(name)))
        .findAny()
        .orElseThrow();
  }

  private static String explained(String problem) {
    return Call.isOfAnEarlierRelease(problem)
        ? problem + ", so it is of an earlier release"
        : problem;
  }
}
