package fleetwarm.lab.faults;

import fleetwarm.lab.support.LabException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A record, and what follows from it: which entries had to be there, and when a majority was. */
final class History {
  static final long NEVER = Long.MAX_VALUE / 2;

  /** A fault may take so long to show in the answers to {@code /ready}. */
  private static final long PROBE_US = 1_200_000;

  record Span(long startUs, long endUs) {
    long overlapUs(long fromUs, long toUs) {
      return Math.max(0, Math.min(endUs, toUs) - Math.max(startUs, fromUs));
    }
  }

  private record Change(long atUs, int node, int faults) {}

  private final List<Event> events;
  private final Map<Integer, Event.Publish> publishes = new HashMap<>();
  private final List<Event.Retire> retires;
  private final List<Event.Doubt> doubts;
  private final List<Event.Slow> slowTimes;
  private final int nodes;
  private final List<Span> outages;

  History(List<Event> events) {
    this.events = events;
    if (all(Event.Begin.class).size() != 1) {
      throw new LabException("the files must hold the record of exactly one run");
    }
    nodes = all(Event.Begin.class).get(0).nodes();
    all(Event.Publish.class).forEach(publish -> publishes.put(publish.entry(), publish));
    retires = all(Event.Retire.class);
    doubts = all(Event.Doubt.class);
    slowTimes = all(Event.Slow.class);
    outages = findOutages();
  }

  <E extends Event> List<E> all(Class<E> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  int nodes() {
    return nodes;
  }

  Optional<Event.Publish> publish(int entry) {
    return Optional.ofNullable(publishes.get(entry));
  }

  /**
   * Whether the entry was saved by {@code fromUs}, and no retire could drop it by {@code toUs}.
   * None can that ended before the publish began, or that failed without a doubt.
   */
  boolean isOwed(Event.Publish publish, long fromUs, long toUs) {
    return publish.saved()
        && publish.endUs() <= fromUs
        && retiresOf(publish)
            .filter(retire -> retire.startUs() <= toUs && publish.startUs() <= retire.endUs())
            .noneMatch(retire -> retire.inDoubt() || retire.epoch() > publish.epoch());
  }

  /**
   * Whether it met a fault that left a retire of its build in doubt, whose votes may wait for it.
   */
  boolean mayBeHeld(Event.Publish publish) {
    return all(Event.Fault.class).stream()
        .filter(fault -> fault.startUs() <= publish.endUs() && publish.startUs() <= fault.endUs())
        .anyMatch(
            fault ->
                retiresOf(publish)
                    .anyMatch(
                        retire ->
                            retire.inDoubt()
                                && retire.startUs() <= fault.struckUs()
                                && fault.startUs() <= retire.endUs()));
  }

  private Stream<Event.Retire> retiresOf(Event.Publish publish) {
    return retires.stream().filter(retire -> retire.build() == Entries.build(publish.entry()));
  }

  /** Whether the entry was saved, and then surely retired by {@code atUs}. */
  boolean isRetired(Event.Publish publish, long atUs) {
    return publish.saved()
        && retiresOf(publish)
            .anyMatch(
                retire ->
                    retire.epoch() > publish.epoch()
                        && retire.startUs() > publish.endUs()
                        && retire.endUs() <= atUs);
  }

  /** The doubts that the nodes had at some time in between. */
  Stream<Event.Doubt> doubts(long fromUs, long toUs) {
    return doubts.stream().filter(doubt -> doubt.startUs() <= toUs && fromUs <= doubt.endUs());
  }

  /** The longest round trip that all links had at some time in between, or 0. */
  long roundTripUs(long fromUs, long toUs) {
    return slowTimes.stream()
        .filter(slow -> slow.startUs() <= toUs && fromUs <= slow.endUs())
        .mapToLong(slow -> 1_000L * slow.roundTripMs())
        .max()
        .orElse(0);
  }

  /** The times without a majority, in order. */
  List<Span> outages() {
    return outages;
  }

  /** The times without a confirmed majority, by their start. They may overlap. */
  List<Span> timesUnconfirmed() {
    return Stream.concat(
            outages.stream(),
            doubts.stream().map(doubt -> new Span(doubt.startUs(), doubt.endUs())))
        .sorted(Comparator.comparingLong(Span::startUs))
        .toList();
  }

  boolean hasMajority(long fromUs, long toUs) {
    return outages.stream().allMatch(outage -> outage.overlapUs(fromUs, toUs) == 0);
  }

  /** When the node was first seen ready once the repair had begun, or {@link #NEVER}. */
  long recoveredUs(Event.Fault fault, int node) {
    boolean down = false;
    for (Event.Readiness probe : all(Event.Readiness.class)) {
      if (probe.node() != node) {
        continue;
      }
      if (probe.ready() && probe.atUs() > fault.endUs()) {
        return probe.atUs();
      }
      if (probe.atUs() > fault.endUs() + PROBE_US) {
        break;
      }
      down = !probe.ready();
    }
    return down ? NEVER : fault.endUs();
  }

  /**
   * A node is out from the start of a fault that hit it until it has recovered. One that says "not
   * ready" with no fault to blame counts as reachable, so nodes cannot excuse themselves.
   */
  private List<Span> findOutages() {
    List<Change> changes = new ArrayList<>();
    for (Event.Fault fault : all(Event.Fault.class)) {
      for (int node : fault.nodes()) {
        changes.add(new Change(fault.startUs(), node, 1));
        changes.add(new Change(recoveredUs(fault, node), node, -1));
      }
    }
    changes.sort(Comparator.comparingLong(Change::atUs));
    List<Span> found = new ArrayList<>();
    Map<Integer, Integer> faultsByNode = new HashMap<>();
    long sinceUs = -1;
    for (Change change : changes) {
      faultsByNode.merge(change.node(), change.faults(), Integer::sum);
      boolean outage = 2 * faultsByNode.values().stream().filter(n -> n > 0).count() >= nodes;
      if (outage && sinceUs < 0) {
        sinceUs = change.atUs();
      } else if (!outage && sinceUs >= 0) {
        found.add(new Span(sinceUs, change.atUs()));
        sinceUs = -1;
      }
    }
    return found;
  }
}
