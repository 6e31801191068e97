package fleetwarm.client;

import fleetwarm.protocol.Member;
import fleetwarm.protocol.Receipt;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Counts receipts until distinct members of one cluster are a majority. A receipt stops counting
 * when another shows that its member has a later incarnation. That one may have caught up before
 * the others had stored anything, so the receipt no longer stands for a copy. Nor does that of a
 * node that is not confirmed, which may be a clone or on an old disk.
 */
public final class Quorum {
  private final List<Receipt> receipts = new ArrayList<>();

  /** Returns whether the receipts of this one's cluster are a majority now. */
  public boolean add(Receipt added) {
    receipts.add(added);
    return count(added.member(), true) >= added.member().majority();
  }

  /** Whether every member of this one's cluster has given a receipt, confirmed or not. */
  public boolean hasAll(Member member) {
    return count(member, false) == member.clusterSize();
  }

  private int count(Member of, boolean onlyConfirmed) {
    Set<Integer> members = new HashSet<>();
    for (Receipt receipt : receipts) {
      if (isSameCluster(receipt.member(), of)
          && (receipt.confirmed() || !onlyConfirmed)
          && !isOutdated(receipt)) {
        members.add(receipt.member().index());
      }
    }
    return members.size();
  }

  boolean isOutdated(Receipt receipt) {
    int index = receipt.member().index();
    for (Receipt other : receipts) {
      if (isSameCluster(other.member(), receipt.member())
          && other.incarnationOf(index) > receipt.incarnationOf(index)) {
        return true;
      }
    }
    return false;
  }

  public static boolean isSameCluster(Member one, Member other) {
    return one.cluster() == other.cluster() && one.clusterSize() == other.clusterSize();
  }
}
