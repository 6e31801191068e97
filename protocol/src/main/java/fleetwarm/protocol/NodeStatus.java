package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * How a node is doing.
 *
 * @param confirmed whether it is ready and has ruled out that its disk is an old one
 * @param state in words, such as what the node is waiting for
 */
public record NodeStatus(
    Member member,
    boolean ready,
    boolean confirmed,
    String state,
    long diskBytes,
    int followers,
    List<Peer> peers,
    List<Build> builds)
    implements Answer {
  /** Joins a state to the reason why the node or a build has no room. */
  public static final String FULL = ", but full: ";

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
   * @param lastUsedEpochMs if the node has only pulled the build, when it did
   * @param lastSeenInUseEpochMs the same, but 0 if it has only pulled the build
   */
  public record Build(
      Hash fingerprint,
      long epoch,
      long entries,
      long bytes,
      long lastUsedEpochMs,
      long lastSeenInUseEpochMs,
      BuildNotes notes) {}

  static NodeStatus read(ByteReader in) {
    NodeStatus status =
        new NodeStatus(
            Member.read(in),
            Fields.readFlag(in),
            Fields.readFlag(in),
            in.string(),
            in.unsigned(),
            Fields.readInt(in),
            new ArrayList<>(),
            new ArrayList<>());
    for (int left = in.below(Byte.MAX_VALUE); left > 0; left--) {
      status.peers.add(new Peer(in.string(), Fields.readFlag(in), in.signed()));
    }
    for (int left = in.count(); left > 0; left--) {
      status.builds.add(
          new Build(
              Hash.read(in),
              in.unsigned(),
              in.unsigned(),
              in.unsigned(),
              in.unsigned(),
              in.unsigned(),
              BuildNotes.read(in)));
    }
    return status;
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
      build.fingerprint().write(out);
      out.unsigned(build.epoch()).unsigned(build.entries()).unsigned(build.bytes());
      out.unsigned(build.lastUsedEpochMs()).unsigned(build.lastSeenInUseEpochMs());
      build.notes().write(out);
    }
  }
}
