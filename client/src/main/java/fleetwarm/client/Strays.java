package fleetwarm.client;

import fleetwarm.protocol.Member;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps reads from a node with the wrong peers, whose small cluster would call saved entries
 * absent; see {@link PublishAttempt#isTheCluster}. Any thread may call it.
 */
final class Strays {
  private final List<Address> addresses;

  /** The size that each address has named since a large enough cluster last answered. */
  private final @Nullable Member[] heard;

  Strays(List<Address> addresses) {
    this.addresses = addresses;
    heard = new Member[addresses.size()];
  }

  /** A size of 0 is that of an answer that names none. */
  synchronized void check(Address from, int clusterSize) throws IOException {
    if (clusterSize == 0 || PublishAttempt.canHaveMost(clusterSize, heard.length)) {
      Arrays.fill(heard, null);
      return;
    }
    Member member = new Member(0, clusterSize, 0);
    for (int i = 0; i < heard.length; i++) {
      Address address = addresses.get(i);
      if (address.port() == from.port() && address.host().equals(from.host())) {
        heard[i] = member;
      }
    }
    if (!PublishAttempt.isTheCluster(member, heard)) {
      throw new IOException(describe(clusterSize, heard.length));
    }
  }

  static String describe(int clusterSize, int addresses) {
    return ("it is of a cluster of " + clusterSize + ", but the cache has " + addresses)
        + " addresses; check its --peers, and --cache";
  }
}
