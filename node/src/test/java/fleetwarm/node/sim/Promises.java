package fleetwarm.node.sim;

import fleetwarm.client.PublishAttempt;
import fleetwarm.client.admin.RetireAttempt;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** What clients have been told, and the checks that the nodes keep to it. */
final class Promises {
  /** An entry in one epoch of its build. */
  record Item(BuildId build, Hash name) {}

  /** The promises that had been made when a read began. */
  record Moment(int saved, int retired, int oldDisks, boolean hasOldDisk) {}

  /** A retire that has come to its vote, and the epoch that it would end. */
  private record Vote(RetireAttempt attempt, BuildId build) {}

  /** Only the votes from number {@code firstVote} on may drop it. */
  private record Saved(Item item, int firstVote) {}

  private final List<SimNode> nodes;
  private final List<Saved> saved = new ArrayList<>();
  private final List<BuildId> retired = new ArrayList<>();
  private final List<Vote> votes = new ArrayList<>();
  private final Map<PublishAttempt, Integer> votesBefore = new HashMap<>();
  private final Set<Item> offered = new HashSet<>();
  private long cluster;
  private int oldDisks;

  /** The machines of each list of members that may still be in force, the latest first. */
  Supplier<List<List<SimNode>>> lists;

  Promises(List<SimNode> nodes) {
    this.nodes = nodes;
    lists = () -> List.of(nodes);
  }

  Moment now() {
    return new Moment(
        saved.size(), retired.size(), oldDisks, nodes.stream().anyMatch(node -> node.hasOldDisk));
  }

  boolean hasFormed() {
    return cluster != 0;
  }

  void onOldDisk(SimNode node) {
    oldDisks++;
    node.hasOldDisk = true;
  }

  /** Without one, even an unconfirmed majority has all that was saved. */
  boolean sawOldDiskSince(Moment began) {
    return began.hasOldDisk() || oldDisks > began.oldDisks();
  }

  void onOffered(BuildId build, Entry entry) {
    offered.add(new Item(build, entry.name()));
  }

  void onBegun(PublishAttempt attempt) {
    votesBefore.put(attempt, votes.size());
  }

  /** No retire may drop a pin, whichever of the two began first. */
  void onSaved(Entry entry, PublishAttempt attempt) {
    Item item = new Item(new BuildId(entry.label().fingerprint(), attempt.epoch()), entry.name());
    Saved promised =
        new Saved(item, Note.isNote(entry) ? Integer.MAX_VALUE : votesBefore.get(attempt));
    saved.add(promised);
    checkCopies(promised, inspectAll());
  }

  /** What was published by now may vanish, unless the tool hears that the attempt has failed. */
  void onVote(RetireAttempt attempt, BuildId build) {
    votes.add(new Vote(attempt, build));
  }

  void onRetired(BuildId next) {
    retired.add(next);
    checkDurability();
  }

  void onReady(SimNode node) {
    long id = node.replica.member().cluster() - node.replica.roster().generation();
    check(cluster == 0 || cluster == id, () -> "a second cluster has formed");
    cluster = id;
    checkDurability();
  }

  /**
   * What was saved or retired is on a majority of the disks. A node that lost data counts as having
   * it until it is confirmed again, and no longer: so any minority can always be lost next.
   */
  void checkDurability() {
    List<Shelf> disks = inspectAll();
    saved.forEach(item -> checkCopies(item, disks));
    for (BuildId build : retired) {
      checkMajority(disks, disk -> epochOn(disk, build) >= build.epoch(), build);
    }
  }

  private void checkCopies(Saved promised, List<Shelf> disks) {
    if (isLive(promised)) {
      checkMajority(disks, disk -> holds(disk, promised.item()), promised.item());
    }
  }

  private void checkMajority(List<Shelf> disks, Predicate<Shelf> has, Object what) {
    lists.get().forEach(members -> checkMajority(members, disks, has, what));
  }

  /** Of an even number, half will do: a minority is fewer. */
  private static void checkMajority(
      List<SimNode> members, List<Shelf> disks, Predicate<Shelf> has, Object what) {
    long copies =
        members.stream()
            .filter(
                node ->
                    node.lostData
                        || has.test(disks.get(node.index))
                        || (node.twin != null && has.test(node.twin.inspect())))
            .count();
    check(copies > (members.size() - 1) / 2, () -> "only " + copies + " copies of " + what);
  }

  /** A fetch finds all that was saved before it began, and no epoch that had been retired. */
  void checkFetch(Moment began, Hash fingerprint, SimNode node) {
    Shelf shelf = node.store.shelf();
    for (Saved promised : saved.subList(0, began.saved())) {
      Item item = promised.item();
      check(
          !item.build().fingerprint().equals(fingerprint)
              || !isLive(promised)
              || holds(shelf, item),
          () -> "node " + node.index + " lacks " + item);
    }
    for (BuildId build : retired.subList(0, began.retired())) {
      check(
          epochOn(shelf, build) >= build.epoch(),
          () -> "node " + node.index + " serves a retired epoch");
    }
  }

  /** A follower has been sent all that was saved before its poll began. */
  void checkFeed(Moment began, Hash fingerprint, Set<Item> sent) {
    for (Saved promised : saved.subList(0, began.saved())) {
      Item item = promised.item();
      check(
          !item.build().fingerprint().equals(fingerprint)
              || !isLive(promised)
              || sent.contains(item),
          () -> "a follower has missed " + item);
    }
  }

  /** All nodes hold the same entries, each once, whole, and in an epoch that it was sent in. */
  void checkConvergence(Hash fingerprint) {
    Set<Set<Item>> holdings = new HashSet<>();
    for (Shelf disk : lists.get().get(0).stream().map(SimNode::inspect).toList()) {
      BuildId build = disk.build(fingerprint).id();
      List<Hash> names = disk.names(build);
      Set<Item> items = new HashSet<>();
      names.forEach(name -> items.add(new Item(build, name)));
      check(items.size() == names.size(), () -> "an entry is logged twice");
      check(items.size() == disk.build(fingerprint).entries(), () -> "the count of entries is off");
      check(offered.containsAll(items), () -> "an entry has come back from a retired epoch");
      check(items.stream().allMatch(item -> holds(disk, item)), () -> "an entry lacks chunks");
      holdings.add(items);
    }
    check(holdings.size() == 1, () -> "the nodes have not converged");
  }

  private boolean isLive(Saved promised) {
    return votes.stream()
        .skip(promised.firstVote())
        .filter(vote -> vote.attempt().state() != RetireAttempt.State.FAILED)
        .noneMatch(vote -> vote.build().equals(promised.item().build()));
  }

  private static boolean holds(Shelf disk, Item item) {
    Entry entry = disk.entry(item.build(), item.name());
    return entry != null
        && disk.chunk(item.build(), entry.code()) != null
        && entry.parts().stream().allMatch(part -> disk.chunk(item.build(), part) != null);
  }

  private static long epochOn(Shelf disk, BuildId build) {
    return disk.build(build.fingerprint()).id().epoch();
  }

  private List<Shelf> inspectAll() {
    return nodes.stream().map(SimNode::inspect).toList();
  }

  static void check(boolean kept, Supplier<String> otherwise) {
    if (!kept) {
      throw new Broken(otherwise.get());
    }
  }

  /** A promise was not kept. */
  static final class Broken extends RuntimeException {
    Broken(String message) {
      super(message);
    }
  }
}
