package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Lists;
import fleetwarm.protocol.Roster;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node says of itself in every message to a peer.
 *
 * @param cluster 0 before it has one
 * @param pledge the cluster that it last agreed to found, or 0
 * @param sightings how far it has read in each run of the receiver, oldest first
 * @param interests its holds, votes and runoffs, which {@link PeerMessage} puts after the body
 * @param roster its members unless they are the founders, after those
 */
public record Greeting(
    long membersDigest,
    int member,
    long cluster,
    long pledge,
    Standing standing,
    Incarnations incarnations,
    List<Position> sightings,
    Interests interests,
    @Nullable Roster roster) {
  /** Whether the sender is that member of the caller's cluster, as far as either has one. */
  public boolean isFrom(int called, Greeting caller) {
    boolean isInItsSeat = member == called && membersDigest == caller.membersDigest;
    return (isInItsSeat || generation() != caller.generation())
        && (cluster == caller.cluster
            || cluster == Identity.NONE
            || caller.cluster == Identity.NONE);
  }

  List<Stake> stakes() {
    return interests.stakes();
  }

  int generation() {
    return roster == null ? 0 : roster.generation();
  }

  /** Whether this is the latest incarnation of the member that the sender knows. */
  boolean knows(int other, long incarnation) {
    return incarnations.of(other) == incarnation;
  }

  boolean knows(Greeting other) {
    return knows(other.member, other.incarnations.own());
  }

  Greeting with(Interests itsInterests, @Nullable Roster itsRoster) {
    return new Greeting(
        membersDigest,
        member,
        cluster,
        pledge,
        standing,
        incarnations,
        sightings,
        itsInterests,
        itsRoster);
  }

  static Greeting read(ByteReader in) {
    return new Greeting(
        in.unsigned(),
        in.below(Members.NO_SEAT + 1),
        in.unsigned(),
        in.unsigned(),
        Standing.values()[in.below(Standing.values().length)],
        Incarnations.read(in),
        Lists.read(in, Position::read),
        Interests.NONE,
        null);
  }

  void write(ByteWriter out) {
    out.unsigned(membersDigest).unsigned(member).unsigned(cluster).unsigned(pledge);
    incarnations.write(out.unsigned(standing.ordinal()));
    Lists.write(out, sightings, Position::write);
  }
}
