package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Lists;
import fleetwarm.protocol.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * What a disk says about the node that owns it.
 *
 * @param cluster the id of the cluster that it belongs to, or {@link #NONE} before it has one
 * @param pledges the ids of the clusters that it agreed to found, oldest first
 * @param lostData whether the disk is known to lack something that the node may have acknowledged
 */
record Identity(Members members, long cluster, List<Long> pledges, boolean lostData, Runs runs) {
  static final long NONE = 0;

  static Identity blank(Members members, long run) {
    return new Identity(members, NONE, List.of(), true, Runs.first(run));
  }

  boolean isFormed() {
    return cluster != NONE;
  }

  long lastPledge() {
    return pledges.isEmpty() ? NONE : pledges.get(pledges.size() - 1);
  }

  Identity pledging(long proposal) {
    List<Long> more = new ArrayList<>(pledges);
    more.add(proposal);
    return new Identity(members, cluster, more, lostData, runs);
  }

  Identity joining(long id) {
    return new Identity(members, id, List.of(), lostData, runs);
  }

  /** A node that leaves a seat, or comes to one, has lost nothing that it acknowledged there. */
  Identity among(Roster roster) {
    Members next = new Members(roster, members.selfName());
    boolean keepsItsSeat = Objects.equals(next.seat(), members.seat());
    return new Identity(next, cluster, List.of(), lostData && (keepsItsSeat || !isFormed()), runs);
  }

  Identity withLostData(boolean lost) {
    return new Identity(members, cluster, pledges, lost, runs);
  }

  Identity withRuns(Runs newRuns) {
    return new Identity(members, cluster, pledges, lostData, newRuns);
  }

  static Identity decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Members members = Members.read(in);
    return new Identity(
        members, in.unsigned(), Lists.read(in, ByteReader::unsigned), in.u8() != 0, Runs.read(in));
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter();
    members.write(out);
    out.unsigned(cluster);
    Lists.write(out, pledges, (pledge, to) -> to.unsigned(pledge));
    runs.write(out.u8(lostData ? 1 : 0));
    return out.toByteArray();
  }
}
