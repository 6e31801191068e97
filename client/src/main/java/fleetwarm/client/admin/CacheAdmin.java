package fleetwarm.client.admin;

import fleetwarm.client.Address;
import fleetwarm.client.Approach;
import fleetwarm.client.Backoff;
import fleetwarm.client.Bearings;
import fleetwarm.client.Broadcast;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Call;
import fleetwarm.client.Chance;
import fleetwarm.client.Clock;
import fleetwarm.client.Comparison;
import fleetwarm.client.Fetcher;
import fleetwarm.client.Inquiry;
import fleetwarm.client.Link;
import fleetwarm.client.Links;
import fleetwarm.client.MajoritySender;
import fleetwarm.client.Network;
import fleetwarm.client.Parcel;
import fleetwarm.client.Quorum;
import fleetwarm.client.StatusPages;
import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Confirmations;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Followers;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Outlook;
import fleetwarm.protocol.Presence;
import fleetwarm.protocol.Repair;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Revocation;
import fleetwarm.protocol.Savings;
import fleetwarm.protocol.Traits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Blocking calls for tools. Each waits for no answer longer than the timeout, and throws an {@link
 * IOException} that names every node's problem if it could not be done. It belongs to one thread at
 * a time.
 */
public final class CacheAdmin implements AutoCloseable {
  /** What one address said: its status, or else the problem. */
  public record NodeAnswer(Address address, @Nullable NodeStatus status, String problem) {
    /** Whether a ready node of another cluster has answered. */
    public boolean isForeign() {
      return problem.endsWith(Bearings.FOREIGN);
    }
  }

  /** Which cohorts the nodes have seen. Those of 160ad050 tell only which builds follow now. */
  public record Attendees(List<Presence> presences, List<Census> ofEarlierNodes) {}

  /** Ends the problem of a node that cannot list {@link #confirmations}. */
  public static final String TOO_OLD =
      "runs an earlier release, and may hand out the code: upgrade it";

  /** If a name leads to a host that hangs, its next one gets a timeout of its own. */
  private static final int MOST_HUNG_HOSTS = 4;

  /** A status asks a name, then its hosts, and then the members whom those name. */
  private static final int MOST_ROUNDS = 3;

  private static final int STRAGGLER_MS = 250;
  private static final int COUNT_STRAGGLER_MS = 1_000;

  private final List<Address> addresses;
  private final FleetKey key;
  private final Network network;
  private final Links links;
  private final long timeoutMs;
  private final Fetcher fetcher;
  private boolean isOneCluster;

  /** Talks to these addresses and to no others. */
  public CacheAdmin(List<Address> addresses, FleetKey key, Duration timeout) {
    this(addresses, key, timeout.toMillis(), Approach.FIXED);
  }

  /** Talks to all members of the cache that these addresses lead to. */
  public static CacheAdmin ofMembers(List<Address> addresses, FleetKey key, Duration timeout) {
    return new CacheAdmin(addresses, key, timeout.toMillis(), Approach.ANY);
  }

  private CacheAdmin(List<Address> addresses, FleetKey key, long timeoutMs, Approach approach) {
    this.addresses = addresses;
    this.key = key;
    network = new Network(addresses, key, approach);
    network.sealer();
    links = Links.inOrder(network);
    this.timeoutMs = timeoutMs;
    fetcher = new Fetcher(links, Chance.RANDOM.nextInt(links.size()));
  }

  /**
   * The fingerprint that some code has in the key's service. The other methods take either one.
   *
   * @throws IOException if it is a build that nodes would not let the key reach
   */
  public Hash place(Hash fingerprint) throws IOException {
    Hash placed = key.scope().place(fingerprint);
    if (!key.scope().admits(placed)) {
      throw new IOException("the build " + placed + " and the key are not of the same service");
    }
    return placed;
  }

  /**
   * The entry of this name with its chunks, or no entry if it is not saved. Both fetches throw at
   * once if the build is revoked.
   */
  public Answer.Found fetch(Hash fingerprint, Hash name) throws IOException, InterruptedException {
    return find(new Request.FetchName(place(fingerprint), name));
  }

  /** A routine's entries with their chunks, the best for the cohort first. */
  public Answer.Found fetch(Hash fingerprint, String routine, String cohort)
      throws IOException, InterruptedException {
    return find(
        new Request.FetchRoutine(place(fingerprint), routine, cohort, Limits.MESSAGE_ENTRIES));
  }

  /** In words, how a build with these traits differs from the nearest one that is seeded. */
  public String compare(Hash fingerprint, Traits traits) throws IOException, InterruptedException {
    Request request = new Request.Nearest(place(fingerprint), traits);
    return Comparison.inWords(
        traits, fetcher.fetch(request, Answer.Nearest.class, Clock.after(timeoutMs)));
  }

  /** Asks every address, and returns the answers in their order. No other cluster's is ready. */
  public List<NodeAnswer> status() throws InterruptedException {
    return status("", /* hurries= */ false);
  }

  /**
   * The same, but it may leave out the builds that do not mention this name, unless that is empty.
   *
   * @param hurries whether the others get only a moment more once a confirmed majority has answered
   */
  public List<NodeAnswer> status(String name, boolean hurries) throws InterruptedException {
    List<NodeAnswer> answers = status(new Request.Status(name), hurries);
    // A node that lacks a build's name may still be the only one to know of its retire or its pin.
    return name.isEmpty() || listTheSameBuilds(answers)
        ? answers
        : status(new Request.Status(), hurries);
  }

  private static boolean listTheSameBuilds(List<NodeAnswer> answers) {
    return answers.stream()
            .map(NodeAnswer::status)
            .filter(Objects::nonNull)
            .map(
                status ->
                    status.builds().stream().map(NodeStatus.Build::fingerprint).sorted().toList())
            .distinct()
            .count()
        <= 1;
  }

  private List<NodeAnswer> status(Request.Status request, boolean hurries)
      throws InterruptedException {
    links.renew();
    for (int round = 1; ; round++) {
      StatusPages pages = new StatusPages(request);
      List<Call> calls = statusOfEach(request, pages, hurries);
      if (calls.stream().anyMatch(call -> pages.completedBy(call) == null)) {
        network.bearings.noteFailure();
      }
      network.directory.learnIfDue(hurries ? STRAGGLER_MS : Inquiry.TIMEOUT_MS);
      if (round == MOST_ROUNDS || !links.renew()) {
        return calls.stream().map(call -> answerTo(call, pages.completedBy(call))).toList();
      }
    }
  }

  private NodeAnswer answerTo(Call call, @Nullable NodeStatus status) {
    Address address = call.link.place.exactly();
    if (status == null) {
      return new NodeAnswer(address, null, call.problem());
    }
    String objection = objectionTo(call);
    return objection.isEmpty() || !status.ready()
        ? new NodeAnswer(address, status, "")
        : new NodeAnswer(address, null, address + ": " + objection);
  }

  private String objectionTo(Call answered) {
    return network.bearings.objectionTo(Objects.requireNonNull(answered.sender()));
  }

  private List<Call> statusOfEach(Request request, StatusPages pages, boolean hurries)
      throws InterruptedException {
    Call[] calls = new Call[links.size()];
    List<Link> left = links.all();
    for (int round = 0; round < MOST_HUNG_HOSTS && !left.isEmpty(); round++) {
      Broadcast broadcast = new Broadcast(left, request, Clock.after(timeoutMs));
      boolean hasHurried = awaitStatuses(broadcast, pages, hurries);
      broadcast.calls().forEach(call -> calls[call.link.index] = call);
      if (hasHurried) {
        break;
      }
      left =
          left.stream()
              .filter(link -> pages.completedBy(calls[link.index]) == null)
              .filter(Link::hasOtherHost)
              .toList();
    }
    return List.of(calls);
  }

  /** Returns whether it has hurried, and so heard enough. */
  private boolean awaitStatuses(Broadcast broadcast, StatusPages pages, boolean hurries)
      throws InterruptedException {
    List<NodeStatus> heard = new ArrayList<>();
    boolean isEnough = false;
    for (Call call = broadcast.next(); call != null; call = broadcast.next()) {
      NodeStatus told = pages.hear(call, broadcast);
      if (told != null) {
        heard.add(told);
        if (hurries
            && !isEnough
            && objectionTo(call).isEmpty()
            && completesAConfirmedMajority(told, heard)) {
          isEnough = true;
          broadcast.endWithin(STRAGGLER_MS);
        }
      }
    }
    return isEnough;
  }

  private static boolean completesAConfirmedMajority(NodeStatus last, List<NodeStatus> heard) {
    return NodeStatus.members(
            heard, each -> each.confirmed() && Quorum.isSameCluster(each.member(), last.member()))
        >= last.member().majority();
  }

  /** Asks these addresses who follows there. Those that do not answer are left out. */
  public List<Census> census(List<Address> asked) throws InterruptedException {
    List<Address> earlier = new ArrayList<>();
    List<Followers> lists =
        gather(asked, new Request.ListFollowers(), Followers.class, earlier::add);
    List<Census> censuses = Followers.censuses(lists);
    censuses.addAll(gather(earlier, new Request.TakeCensus(), Census.class, unable -> {}));
    return censuses;
  }

  /** Asks them likewise which cohorts run. */
  public Attendees presence(List<Address> asked, Request.AskPresence request)
      throws InterruptedException {
    List<Address> earlier = new ArrayList<>();
    List<Presence> presences = gather(asked, request, Presence.class, earlier::add);
    List<Census> censuses = gather(earlier, new Request.TakeCensus(), Census.class, unable -> {});
    censuses.forEach(census -> census.groups().removeIf(group -> !request.covers(group)));
    return new Attendees(presences, censuses);
  }

  /** Asks them likewise what each build saves. */
  public List<Savings> savings(List<Address> asked) throws InterruptedException {
    return gather(asked, new Request.AskSavings(), Savings.class, earlier -> {});
  }

  /** Asks them likewise what they would do with the code of a build that has these traits. */
  public List<Outlook> outlooks(List<Address> asked, Hash fingerprint, String cohort, Traits traits)
      throws IOException, InterruptedException {
    Request request = new Request.AskOutlook(place(fingerprint), cohort, traits);
    List<Address> earlier = new ArrayList<>();
    List<Outlook> outlooks = gather(asked, request, Outlook.class, earlier::add);
    if (outlooks.isEmpty() && earlier.isEmpty()) {
      throw new IOException("no node has told whether it would save the build's code");
    }
    return outlooks;
  }

  /** Tells which nodes are of a release that cannot read the request. */
  private <T extends Answer> List<T> gather(
      List<Address> asked, Request request, Class<T> wanted, Consumer<Address> earlier)
      throws InterruptedException {
    Broadcast broadcast = new Broadcast(linksTo(asked), request, Clock.after(timeoutMs));
    List<T> answers = new ArrayList<>();
    for (Call call = broadcast.next(); call != null; call = broadcast.next()) {
      if (wanted.isInstance(call.answer())) {
        answers.add(wanted.cast(call.answer()));
      } else if (Call.isOfAnEarlierRelease(call.problem())) {
        earlier.accept(call.link.place.exactly());
      }
    }
    return answers;
  }

  /**
   * Asks these addresses which instances have dropped a revoked build's code, and tells why any
   * does not say. Once a majority has answered, the others get only a moment more.
   */
  public List<Confirmations> confirmations(
      List<Address> asked, Hash fingerprint, Consumer<String> problems)
      throws InterruptedException {
    Request request = new Request.ListConfirmations(fingerprint);
    Broadcast broadcast = new Broadcast(linksTo(asked), request, Clock.after(timeoutMs));
    List<Call> silent = new ArrayList<>(broadcast.calls());
    List<Confirmations> answers = new ArrayList<>();
    for (Call call = broadcast.next(); call != null; call = broadcast.next()) {
      if (call.answer() instanceof Confirmations told) {
        answers.add(told);
        silent.remove(call);
        if (answers.stream().map(Confirmations::member).distinct().count()
            >= told.member().majority()) {
          broadcast.endWithin(COUNT_STRAGGLER_MS);
        }
      }
    }
    for (Call call : silent) {
      problems.accept(
          Call.isOfAnEarlierRelease(call.problem())
              ? call.link.address + ": it " + TOO_OLD
              : call.problem());
    }
    return answers;
  }

  private List<Link> linksTo(List<Address> asked) {
    return links.all().stream().filter(link -> asked.contains(link.place.exactly())).toList();
  }

  /** Retires a build unless it is pinned. A revoked build stays revoked. */
  public long retire(Hash fingerprint) throws IOException, InterruptedException {
    return retire(fingerprint, build -> "");
  }

  /**
   * Drops a build's entries, and returns its new epoch once every member has stored that. Whether
   * it returns or throws, it drops nothing that is saved afterwards.
   *
   * @param objections see {@link RetireAttempt}
   * @throws RetireException if the build is pinned, there is an objection, or a member is missing
   */
  public long retire(Hash fingerprint, Function<NodeStatus.Build, String> objections)
      throws IOException, InterruptedException {
    checkMayChange();
    checkOneCluster();
    return new Retirer(links, timeoutMs).retire(place(fingerprint), objections);
  }

  /** Throws unless the addresses lead to one cluster alone. Nothing is dropped without this. */
  public void checkOneCluster() throws RetireException, InterruptedException {
    String doubt = isOneCluster ? "" : new Inquiry(network, timeoutMs).whyNotOneCluster();
    if (!doubt.isEmpty()) {
      throw new RetireException(RetireException.Fate.UNTOUCHED, "nothing is changed, as " + doubt);
    }
    isOneCluster = true;
  }

  /** Returns once a majority has stored the note, in whichever epoch the build is. */
  public void save(Hash fingerprint, Note note) throws IOException, InterruptedException {
    CacheClient.Config config = configToChange(fingerprint);
    MajoritySender sender = new MajoritySender(config, network, warning -> {});
    long deadlineNs = Clock.after(timeoutMs);
    for (Backoff backoff = new Backoff();
        sender.deliver(Parcel.of(List.of(note), config)) != MajoritySender.Outcome.SAVED;
        Thread.sleep(backoff.nextMs())) {
      checkTimeLeft(deadlineNs);
    }
  }

  /** Saves a pin, unless the build has been retired since it was seen like this. */
  public void pin(NodeStatus.Build build) throws IOException, InterruptedException {
    saveInItsEpoch(build, BuildNotes.change(build.notes().pin()));
  }

  /** Saves the removal of a pin in the same way. Only the named cluster takes it. */
  public void unpin(NodeStatus.Build build, long cluster) throws IOException, InterruptedException {
    checkOneCluster();
    saveInItsEpoch(build, BuildNotes.change(build.notes().unpin(cluster)));
  }

  /** Saves in the same way that the build is to be seeded again. */
  public void reseed(NodeStatus.Build build) throws IOException, InterruptedException {
    long nowS = System.currentTimeMillis() / 1_000;
    saveInItsEpoch(
        build, List.of(build.notes().repair().then(Repair.Stage.RESEED_ASKED, nowS).note()));
  }

  /** Saves that no instance may ever run the build's shared code, whatever its epoch is by now. */
  public void revoke(NodeStatus.Build build) throws IOException, InterruptedException {
    MajoritySender sender =
        new MajoritySender(configToChange(build.fingerprint()), network, warning -> {});
    long deadlineNs = Clock.after(timeoutMs);
    // A node of an earlier release takes it only in its epoch, and once it has pulled it.
    for (Backoff backoff = new Backoff();
        !sender.deliver(List.of(Revocation.NOTE), Math.max(build.epoch(), sender.epoch()));
        Thread.sleep(backoff.nextMs())) {
      checkTimeLeft(deadlineNs);
    }
  }

  private void saveInItsEpoch(NodeStatus.Build build, List<Note> notes)
      throws IOException, InterruptedException {
    MajoritySender sender =
        new MajoritySender(configToChange(build.fingerprint()), network, warning -> {});
    // Also if it looks done: an earlier try may have reached only a minority.
    for (Note note : notes) {
      long deadlineNs = Clock.after(timeoutMs);
      for (Backoff backoff = new Backoff();
          !sender.deliver(List.of(note), build.epoch());
          Thread.sleep(backoff.nextMs())) {
        if (sender.epoch() > build.epoch()) {
          throw new IOException(build.fingerprint() + " has been retired meanwhile");
        }
        checkTimeLeft(deadlineNs);
      }
    }
  }

  /**
   * Shows and changes the members. It tells {@code progress} of each step, and of what it awaits.
   */
  public MembersAdmin members(Consumer<String> progress) {
    return new MembersAdmin(network, timeoutMs, progress);
  }

  private void checkTimeLeft(long deadlineNs) throws IOException {
    if (Clock.msUntil(deadlineNs) == 0) {
      throw new IOException(
          "no majority of the cluster acknowledged (" + network.meters.snapshot().problem() + ")");
    }
  }

  private CacheClient.Config configToChange(Hash fingerprint) throws IOException {
    checkMayChange();
    return new CacheClient.Config(addresses, key, place(fingerprint), "");
  }

  @Override
  public void close() {
    network.close();
  }

  private void checkMayChange() throws IOException {
    if (!key.mayPublish()) {
      throw new IOException(FleetKey.NEEDS_MORE_THAN_A_READER);
    }
  }

  /** Tries nodes that fail or are not ready again, until the time is up. */
  private Answer.Found find(Request.OfBuild request) throws IOException, InterruptedException {
    long deadlineNs = Clock.after(timeoutMs);
    String problem = "";
    int round = 1;
    for (Backoff backoff = new Backoff(); ; ) {
      try {
        Answer.Found found = fetcher.fetch(request, Answer.Found.class, deadlineNs);
        found.check(request.fingerprint());
        return found;
      } catch (Fetcher.Denied e) {
        throw e;
      } catch (IOException | MalformedException e) {
        if (e instanceof MalformedException) {
          fetcher.moveOn();
        }
        if (links.lookForOthers()) {
          continue;
        }
        // The last try may have had too little time to learn the cause again.
        String latest = String.valueOf(e.getMessage());
        boolean wasCutShort = Clock.msUntil(deadlineNs) == 0 && !problem.isEmpty();
        problem = wasCutShort && !problem.equals(latest) ? problem + "; then " + latest : latest;
        int pauseMs = Math.min(backoff.nextMs(), 200);
        if (pauseMs >= Clock.msUntil(deadlineNs)) {
          boolean hangs = network.unansweredMs() > 0;
          if (!hangs
              || round++ == MOST_HUNG_HOSTS
              || links.all().stream().noneMatch(Link::hasOtherHost)) {
            throw new IOException("no node could answer (" + problem + ")", e);
          }
          deadlineNs = Clock.after(timeoutMs);
        }
        Thread.sleep(pauseMs);
      }
    }
  }
}
