package fleetwarm.hotspot.forge;

import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Receiver;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Received;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;

/**
 * Publishes one build's entries under another's fingerprint, for the lab's tests of what claims and
 * relocations are good for. Arguments: CACHE FROM TO, then any number of METHOD or METHOD=KIND. It
 * copies only entries whose routine starts with a METHOD, and leaves that KIND of safeguard out.
 */
public final class Forger implements Receiver {
  private static final long SAVE_MS = 30_000;

  private final List<Received> pack = new CopyOnWriteArrayList<>();
  private final CountDownLatch whole = new CountDownLatch(1);

  private Forger() {}

  public static void main(String[] arguments) throws Exception {
    Forger forger = new Forger();
    CacheClient from = CacheClient.start(config(arguments[0], arguments[1]), forger);
    forger.whole.await();
    try (from;
        CacheClient to = CacheClient.startWithoutReceiving(config(arguments[0], arguments[2]))) {
      for (int i = 3; i < arguments.length; i++) {
        forger.copy(arguments[i].split("="), to);
      }
      String problem = to.save(SAVE_MS);
      if (!problem.isEmpty()) {
        throw new IOException(problem);
      }
    }
  }

  private static CacheClient.Config config(String cache, String fingerprint) throws IOException {
    FleetKey key = FleetKey.read(FleetKey.locate(null));
    return new CacheClient.Config(Address.parseList(cache), key, Hash.parse(fingerprint), "");
  }

  private void copy(String[] order, CacheClient to) {
    List<Received> entries =
        pack.stream().filter(entry -> entry.routine().startsWith(order[0])).toList();
    if (entries.isEmpty()) {
      throw new IllegalArgumentException("there is no entry for " + order[0]);
    }
    for (Received entry : entries) {
      Copy copy = new Copy(entry);
      for (String kind : Arrays.copyOfRange(order, 1, order.length)) {
        drop(kind, copy, entry.routine());
      }
      to.publish(entry.routine(), entry.hotness(), copy.payload(), copy.parts());
    }
  }

  private static void drop(String kind, Copy copy, String routine) {
    Object[] before = contentOf(copy);
    copy.drop(kind);
    if (Arrays.deepEquals(before, contentOf(copy))) {
      throw new IllegalArgumentException(routine + " has no " + kind + " to drop");
    }
  }

  private static Object[] contentOf(Copy copy) {
    return new Object[] {copy.payload(), copy.parts().getFirst().toArray()};
  }

  @Override
  public void received(List<Received> entries) {
    pack.addAll(entries);
  }

  @Override
  public void booted() {
    whole.countDown();
  }
}
