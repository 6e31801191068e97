package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * How a node is doing.
 *
 * @param confirmed whether it is ready and has ruled out that its disk is an old one
 * @param state in words, such as what the node is waiting for
 * @param lastGapEpochMs a use of any build up to then may have been lost with a member's disk; 0 if
 *     the node knows of no such loss
 */
public record NodeStatus(
    Member member,
    boolean ready,
    boolean confirmed,
    String state,
    long diskBytes,
    int followers,
    List<Peer> peers,
    List<Build> builds,
    long lastGapEpochMs)
    implements Answer {
  /** Joins a state to the reason why the node or a build has no room. */
  public static final String FULL = ", but full: ";

  /** Among those reasons, it has a client ask for pages. Earlier releases look for these words. */
  public static final String CROWDED =
      "its status leaves out the least used builds whose fingerprints end in ";

  /** Begins the state of a node that has caught up, but has no room even for a small pack. */
  public static final String TURNS_AWAY = "turning instances away";

  static final int KIND = 6;

  /**
   * Another member, as this node sees it.
   *
   * @param lagMs how long ago this node last had all that the peer had; -1 for never
   */
  public record Peer(String name, boolean reachable, long lagMs) {}

  /**
   * What this node holds of one build.
   *
   * @param entries those with code, and not its notes
   * @param lastUsedEpochMs if the node knows of no use, when it first noticed the build
   * @param lastSeenInUseEpochMs the same, but 0 if it knows of no use
   */
  public record Build(
      Hash fingerprint,
      long epoch,
      long entries,
      long bytes,
      long lastUsedEpochMs,
      long lastSeenInUseEpochMs,
      BuildNotes notes) {
    /** The latest use counts, so a node whose clock is behind cannot get a build retired. */
    public Build and(Build other) {
      if (epoch != other.epoch) {
        return epoch > other.epoch ? this : other;
      }
      long seenMs = Math.max(lastSeenInUseEpochMs, other.lastSeenInUseEpochMs);
      return new Build(
          fingerprint,
          epoch,
          Math.max(entries, other.entries),
          Math.max(bytes, other.bytes),
          seenMs > 0 ? seenMs : Math.max(lastUsedEpochMs, other.lastUsedEpochMs),
          seenMs,
          notes.and(other.notes));
    }

    /** The name of the service that owns it; empty if there is none, or it holds nothing. */
    public String service() {
      return Scope.ownerOf(fingerprint).isEmpty() ? "" : notes.textOf(Note.Kind.SERVICE);
    }

    public Build with(BuildNotes other) {
      return new Build(
          fingerprint, epoch, entries, bytes, lastUsedEpochMs, lastSeenInUseEpochMs, other);
    }

    static Build read(ByteReader in) {
      return new Build(
          Hash.read(in),
          in.unsigned(),
          in.unsigned(),
          in.unsigned(),
          in.unsigned(),
          in.unsigned(),
          BuildNotes.read(in));
    }

    void write(ByteWriter out) {
      fingerprint.write(out);
      out.unsigned(epoch).unsigned(entries).unsigned(bytes);
      notes.write(out.unsigned(lastUsedEpochMs).unsigned(lastSeenInUseEpochMs));
    }
  }

  /**
   * Those of the cluster with the most members that are ready, or else that answered. A node on
   * another cluster's disk tells of builds, pins and epochs that are not this one's.
   */
  public static List<NodeStatus> ofOneCluster(List<NodeStatus> statuses) {
    return statuses.stream()
        .filter(status -> status.member.cluster() != 0)
        .collect(Collectors.groupingBy(status -> status.member.cluster()))
        .values()
        .stream()
        .max(
            Comparator.comparingLong(
                    (List<NodeStatus> cluster) -> members(cluster, NodeStatus::ready))
                .thenComparingLong(cluster -> members(cluster, any -> true)))
        .orElse(List.of());
  }

  /** The fleet key sees every service, and must not take one's name for another's. */
  public static void checkOneService(List<Build> named, String name) throws IOException {
    if (named.stream().map(build -> Scope.ownerOf(build.fingerprint)).distinct().count() > 1) {
      throw new IOException("several services have a build named '" + name + "'; use one's key");
    }
  }

  /** Whether it leaves out builds. {@link Request.StatusPage} lists them all. */
  public boolean isCut() {
    return state.contains(CROWDED);
  }

  /** Whether it is ready, and has room to start instances. */
  public boolean takesInstances() {
    return ready && !state.startsWith(TURNS_AWAY);
  }

  public NodeStatus with(List<Build> others) {
    return new NodeStatus(
        member, ready, confirmed, state, diskBytes, followers, peers, others, lastGapEpochMs);
  }

  /** How many distinct members have answered so. */
  public static long members(List<NodeStatus> statuses, Predicate<NodeStatus> counts) {
    return statuses.stream().filter(counts).map(NodeStatus::member).distinct().count();
  }

  static NodeStatus read(ByteReader in) {
    Member member = Member.read(in);
    boolean ready = Fields.readFlag(in);
    boolean confirmed = Fields.readFlag(in);
    String state = in.string();
    long diskBytes = in.unsigned();
    int followers = Fields.readInt(in);
    List<Peer> peers = new ArrayList<>();
    for (int left = in.below(Byte.MAX_VALUE); left > 0; left--) {
      peers.add(new Peer(in.string(), Fields.readFlag(in), in.signed()));
    }
    List<Build> builds = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      builds.add(Build.read(in));
    }
    long gapMs = in.remaining() == 0 ? 0 : in.unsigned();
    return new NodeStatus(
        member, ready, confirmed, state, diskBytes, followers, peers, builds, gapMs);
  }

  @Override
  public void write(ByteWriter out) {
    member.write(out.u8(KIND));
    Fields.writeFlag(out, ready);
    Fields.writeFlag(out, confirmed);
    out.string(state).unsigned(diskBytes).unsigned(followers).unsigned(peers.size());
    for (Peer peer : peers) {
      Fields.writeFlag(out.string(peer.name()), peer.reachable());
      out.signed(peer.lagMs());
    }
    out.unsigned(builds.size());
    for (Build build : builds) {
      build.write(out);
    }
    if (lastGapEpochMs != 0) {
      out.unsigned(lastGapEpochMs);
    }
  }
}
