package fleetwarm.lab.faults;

import fleetwarm.lab.faults.History.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** Holds a record against each {@link Rule}. It knows nothing of how the cache works. */
final class Checker {
  private static final long DEADLINE_US = 2_000_000;

  /** After an outage, a follower may be in the pause between two tries for so long. */
  private static final long RETRY_US = 2_000_000;

  /** What slow links may add to a deadline. */
  private static final int ROUND_TRIPS = 8;

  private final History history;
  private final Verdict verdict = new Verdict();
  private final List<Event.Publish> publishes;
  private final List<Span> timesUnconfirmed;
  private final long beginUs;

  private Checker(History history) {
    this.history = history;
    publishes = history.all(Event.Publish.class);
    timesUnconfirmed = history.timesUnconfirmed();
    beginUs = history.all(Event.Begin.class).get(0).atUs();
  }

  static Verdict check(History history) {
    Checker checker = new Checker(history);
    checker.checkRun();
    checker.publishes.forEach(checker::checkPublish);
    history.all(Event.Fault.class).forEach(checker::checkFault);
    history
        .all(Event.Unconfirmed.class)
        .forEach(time -> checker.expectNoSaves(time.startUs(), time.endUs()));
    history.all(Event.Fetch.class).forEach(checker::checkFetch);
    history.all(Event.Follow.class).forEach(checker::checkFollow);
    checker.checkReplays(history.all(Event.Replay.class));
    return checker.verdict;
  }

  private void checkRun() {
    verdict.expect(
        Rule.COMPLETE, !history.all(Event.End.class).isEmpty(), () -> "the record has no end");
    verdict.expect(
        Rule.COMPLETE,
        publishes.stream().anyMatch(Event.Publish::saved),
        () -> "nothing was saved");
    for (Event.Trouble trouble : history.all(Event.Trouble.class)) {
      verdict.expect(Rule.COMPLETE, false, () -> at(trouble.atUs()) + trouble.what());
    }
  }

  private void checkPublish(Event.Publish publish) {
    if (timesUnconfirmed.stream()
        .allMatch(time -> time.overlapUs(publish.startUs(), publish.endUs()) == 0)) {
      verdict.took(Rule.SAVES, publish.endUs() - publish.startUs());
      verdict.expect(
          Rule.SAVES,
          publish.saved() || history.mayBeHeld(publish),
          () -> at(publish.startUs()) + Recorder.line(publish));
    }
  }

  private void checkFault(Event.Fault fault) {
    for (int node : fault.nodes()) {
      verdict.expect(
          Rule.COMPLETE,
          history.recoveredUs(fault, node) != History.NEVER,
          () -> "node " + node + " was never ready after " + Recorder.line(fault));
    }
    if (2 * fault.nodes().size() >= history.nodes()) {
      expectNoSaves(fault.struckUs(), fault.endUs());
    }
  }

  private void expectNoSaves(long fromUs, long toUs) {
    for (Event.Publish publish : publishes) {
      if (publish.startUs() > fromUs && publish.startUs() < toUs) {
        verdict.expect(
            Rule.MAJORITY,
            !publish.saved() || publish.endUs() >= toUs,
            () -> at(publish.endUs()) + Recorder.line(publish));
      }
    }
  }

  private void checkFetch(Event.Fetch fetch) {
    Supplier<String> evidence = () -> at(fetch.startUs()) + Recorder.line(fetch);
    long dueUs = due(fetch.startUs());
    if (fetch.node() == Event.ANY_NODE
        && history.hasMajority(fetch.startUs(), dueUs)
        && !mayBeLeftOpen(fetch, dueUs)) {
      verdict.took(Rule.FETCH_IN_TIME, fetch.endUs() - fetch.startUs());
      verdict.expect(
          Rule.FETCH_IN_TIME,
          fetch.problem() == null && fetch.endUs() <= dueUs,
          () -> lateness(fetch.startUs(), fetch.endUs()) + Recorder.line(fetch));
    }
    if (fetch.problem() != null) {
      // The client throws such an answer away, and the node has still sent it.
      verdict.expect(Rule.OWN_BUILD, !fetch.problem().contains("another build"), evidence);
      return;
    }
    List<Integer> wanted =
        fetch.byRoutine() ? Entries.variants(fetch.build(), fetch.entry()) : List.of(fetch.entry());
    for (int entry : fetch.found()) {
      if (checkArrival(entry, fetch.build(), evidence)) {
        verdict.expect(Rule.WHOLE, wanted.contains(entry), evidence);
      }
    }
    boolean oldDisk = history.doubts(fetch.startUs(), fetch.endUs()).anyMatch(Event.Doubt::oldDisk);
    for (int entry : wanted) {
      Event.Publish publish = history.publish(entry).orElse(null);
      if (publish == null || Entries.build(entry) != fetch.build()) {
        continue;
      }
      if (history.isOwed(publish, fetch.startUs(), fetch.endUs())) {
        boolean admitsIt = oldDisk && fetch.partial();
        verdict.expect(Rule.PRESENT, fetch.found().contains(entry) || admitsIt, evidence);
      } else if (history.isRetired(publish, fetch.startUs()) && !oldDisk) {
        verdict.expect(Rule.RETIRED, !fetch.found().contains(entry), evidence);
      }
    }
  }

  /** Nodes in doubt must hand out what is saved, but may not say that anything else is absent. */
  private boolean mayBeLeftOpen(Event.Fetch fetch, long dueUs) {
    boolean isOwed =
        Entries.build(fetch.entry()) == fetch.build()
            && history
                .publish(fetch.entry())
                .filter(publish -> history.isOwed(publish, fetch.startUs(), dueUs))
                .isPresent();
    return !isOwed && history.doubts(fetch.startUs(), dueUs).findAny().isPresent();
  }

  /** What was sent over a slow link is still under way for a moment after the link is mended. */
  private long due(long fromUs) {
    long roundTripUs = history.roundTripUs(fromUs - DEADLINE_US, fromUs + DEADLINE_US);
    return fromUs + DEADLINE_US + ROUND_TRIPS * roundTripUs;
  }

  private void checkFollow(Event.Follow follow) {
    String who =
        "the follower of build %d at node %d since %s"
            .formatted(follow.build(), follow.node(), at(follow.startUs()));
    Map<Integer, Long> arrivals = new HashMap<>();
    for (Event.Delivery delivery : follow.deliveries()) {
      for (int entry : delivery.entries()) {
        arrivals.putIfAbsent(entry, delivery.atUs());
        checkArrival(entry, follow.build(), () -> who + "got entry " + entry);
      }
    }
    for (Event.Publish publish : publishes) {
      if (!publish.saved() || Entries.build(publish.entry()) != follow.build()) {
        continue;
      }
      Long arrivalUs = arrivals.get(publish.entry());
      String what = who + (arrivalUs == null ? "lacks" : "got") + " entry " + publish.entry();
      if (follow.audit() && history.isOwed(publish, follow.endUs(), follow.endUs())) {
        verdict.expect(Rule.KEPT, arrivalUs != null, () -> what);
      } else if (follow.audit() && history.isRetired(publish, follow.startUs())) {
        verdict.expect(Rule.RETIRED, arrivalUs == null, () -> what);
      }
      long fromUs = afterOutages(Math.max(publish.endUs(), follow.startUs()));
      long dueUs = due(fromUs);
      if (follow.node() == Event.ANY_NODE
          && dueUs <= follow.endUs()
          && history.isOwed(publish, fromUs, dueUs)) {
        long untilUs = arrivalUs == null ? follow.endUs() : arrivalUs;
        verdict.took(Rule.FEED_IN_TIME, untilUs - fromUs);
        verdict.expect(
            Rule.FEED_IN_TIME,
            arrivalUs != null && arrivalUs <= dueUs,
            () -> lateness(fromUs, untilUs) + what);
      }
    }
  }

  /** Returns whether the entry is one that the build may have. */
  private boolean checkArrival(int entry, int build, Supplier<String> evidence) {
    boolean published = history.publish(entry).isPresent();
    verdict.expect(Rule.WHOLE, published, evidence);
    verdict.expect(Rule.OWN_BUILD, !published || Entries.build(entry) == build, evidence);
    return published && Entries.build(entry) == build;
  }

  private void checkReplays(List<Event.Replay> replays) {
    Map<String, Integer> buildByFingerprint = new HashMap<>();
    for (Event.Replay replay : replays) {
      Supplier<String> evidence = () -> at(replay.startUs()) + Recorder.line(replay);
      boolean optimized = replay.compiled() + replay.installed() > 0;
      verdict.expect(Rule.OUTPUTS, replay.failure() == null && optimized, evidence);
      if (replay.failure() == null) {
        int build = buildByFingerprint.computeIfAbsent(replay.fingerprint(), f -> replay.build());
        verdict.expect(Rule.OWN_BUILD, build == replay.build(), evidence);
      }
    }
  }

  /**
   * The first moment from {@code fromUs} on that a whole deadline with a confirmed majority
   * follows.
   */
  private long afterOutages(long fromUs) {
    long startUs = fromUs;
    for (Span outage : timesUnconfirmed) {
      long clearUs = outage.endUs() + RETRY_US;
      if (outage.startUs() < startUs + DEADLINE_US && startUs < clearUs) {
        startUs = clearUs;
      }
    }
    return startUs;
  }

  private String lateness(long fromUs, long toUs) {
    long stalledUs =
        history.all(Event.Stall.class).stream()
            .mapToLong(stall -> new Span(stall.startUs(), stall.endUs()).overlapUs(fromUs, toUs))
            .sum();
    return "%s%d ms (recorder stalled for %d): "
        .formatted(at(fromUs), (toUs - fromUs) / 1000, stalledUs / 1000);
  }

  private String at(long us) {
    return String.format(Locale.ROOT, "[%.2f s] ", (us - beginUs) / 1e6);
  }
}
